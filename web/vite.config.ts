import { defineConfig } from "vite";

// `npm run dev` reloads on every edit, and passes API requests on to a node or to `contrail ui`.
const server = process.env.CONTRAIL_SERVER ?? "http://127.0.0.1:7400";

export default defineConfig({
  build: {
    // The program serves these from its root. Fixed names leave nothing stale behind.
    rollupOptions: {
      output: { entryFileNames: "page.js", assetFileNames: "[name][extname]" },
      onwarn: (warning, warn) => warning.code === "MODULE_LEVEL_DIRECTIVE" || warn(warning),
    },
    emptyOutDir: false,
    // The content security policy allows nothing inline.
    assetsInlineLimit: 0,
    modulePreload: false,
  },
  server: { proxy: { "/v1": { target: server, secure: false } } },
});
