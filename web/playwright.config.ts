import { execSync } from "node:child_process";
import { defineConfig } from "@playwright/test";

// The limits are only there to turn a hang into a failure, on however slow a machine.
export default defineConfig({
  testDir: "tests",
  workers: 1,
  timeout: 600_000,
  expect: { timeout: 120_000 },
  forbidOnly: true,
  reporter: "list",
  use: {
    actionTimeout: 120_000,
    viewport: { width: 1360, height: 760 },
    deviceScaleFactor: process.env.SCREENSHOTS ? 1.5 : 1,
    screenshot: "only-on-failure",
    // Each cluster makes its own certificate authority.
    ignoreHTTPSErrors: true,
    permissions: ["clipboard-read", "clipboard-write"],
    launchOptions: {
      executablePath: process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim(),
      args: ["--disable-gpu", "--disable-quic", "--font-render-hinting=none"],
    },
  },
});
