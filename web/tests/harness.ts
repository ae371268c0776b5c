// Real servers for the tests, and a page that fails its test if it breaks a rule.

import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir, userInfo } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { type APIResponse, test as base, expect, type Locator, type Page } from "@playwright/test";
import { CONTROL_CHANNEL } from "../src/words";

export const PROGRAM = process.env.CONTRAIL ?? resolve("../target/debug/contrail");
/** The first of the locks that bound how many clusters start at once: see `StartSlot` in Rust. */
export const START_SLOT = join(tmpdir(), `contrail-start-slot-${userInfo().uid}-0`);

export const HOSTILE =
  '<img src=x onerror="document.title=1"></span><script>alert(1)</script>\u202e\0';
export const [PARCELS, PARCEL_BYTES] = [30_000, 100];

export const run = async (program: string, ...words: string[]) =>
  (await promisify(execFile)(program, words)).stdout.trim();

export const message = (index: number, channel: number, text: string) => {
  const [head, bytes] = [Buffer.alloc(16), Buffer.from(text)];
  head.writeBigUInt64LE(BigInt(Date.UTC(2026, 2, 2, 6) + 100 * index) * 1_000_000n);
  head.writeUInt32LE(channel, 8);
  head.writeUInt32LE(bytes.length, 12);
  return Buffer.concat([head, bytes]);
};

export async function record(
  recording: string,
  source: string,
  messages: Buffer[],
): Promise<string> {
  const [traffic, guest] = [`${recording}.traffic`, `${recording}.elf`];
  await writeFile(traffic, Buffer.concat([Buffer.from("TRAFFIC1"), ...messages]));
  await run("../guests/kit/build", "-o", guest, source);
  await run("../guests/kit/embed-sources", guest, source);
  await run(PROGRAM, "record", guest, "--traffic", traffic, "--out", recording);
  return recording;
}

const parcel = (_: unknown, index: number) =>
  message(index, 10 + (index % 3), `parcel P${index} `.padEnd(PARCEL_BYTES, "."));

/** Under `data`, a question about all its output bytes takes far longer than any test. */
export function recordBlend(folder: string): Promise<string> {
  const noise = message(0, 1, "\0".repeat(1 << 17));
  const messages = [noise, ...Array.from({ length: PARCELS }, parcel)];
  return record(join(folder, "blend"), "tests/blend.c", messages);
}

/** A hostile message, one for the table, and then the parcels. */
export function recordEcho(folder: string, parcels = PARCELS): Promise<string> {
  const first = [message(0, 1, HOSTILE), message(0, 2, "looked up")];
  const messages = [...first, ...Array.from({ length: parcels }, parcel)];
  return record(
    join(folder, parcels === PARCELS ? "echo" : `echo-${parcels}`),
    "tests/echo.c",
    messages,
  );
}

/** Ann's card 1111 goes back to her, and her card 2222 goes to Bob. */
export function recordLeak(folder: string): Promise<string> {
  const open = (channel: number) => `open ${channel} 192.0.2.1 ${channel} 10.0.0.1 80 1\n`;
  const traffic: [number, string][] = [
    [CONTROL_CHANNEL, open(100)],
    [100, "to=ann card=1111\n"],
    [CONTROL_CHANNEL, open(101)],
    [101, "to=bob\n"],
    [100, "to=ann card=2222\n"],
  ];
  const messages = traffic.map(([channel, text], index) => message(index, channel, text));
  return record(join(folder, `leaky-${randomUUID()}`), "tests/relay.c", messages);
}

/** Output 0 is a total that leaves out order 1, and output 1 says FRAUD. Then the shop crashes. */
function recordShop(folder: string): Promise<string> {
  const day = ["A1 250", "A2 700", "A3 40", "L0 500", "V1 1", "T0 ", "F2 ", "N0 12", "C0 "];
  const source = "../crates/app/cli/tests/one_machine/shop.c";
  return record(
    join(folder, "shop"),
    source,
    day.map((text, index) => message(index, 7, text)),
  );
}

/** Runs `contrail ui` for as long as `use` does. */
export async function serve(
  recording: string,
  use: (link: string) => Promise<void>,
  options: string[] = [],
) {
  const server = spawn(PROGRAM, ["ui", recording, "--jobs", "2", ...options], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const exit = once(server, "exit");
  const { value: link } = await createInterface(server.stdout)[Symbol.asyncIterator]().next();
  await use(link).finally(() => server.kill("SIGINT"));
  expect(await exit).toEqual([0, null]);
}

type Cluster = {
  urls: string[];
  token: string;
  /** The path of its `client.toml`. */
  settings: string;
  /** Runs `contrail cluster` on it. */
  operate: (...words: string[]) => Promise<string>;
  /** Runs `contrail` against it, and gives what that printed. */
  contrail: (...words: string[]) => Promise<string>;
};

type Servers = {
  folder: string;
  echo: string;
  cluster: Cluster;
  uiLink: string;
  shopLink: string;
  sqliteLink: string;
};

const forWorker = { scope: "worker", timeout: 600_000 } as const;

export const test = base.extend<object, Servers>({
  folder: [
    // biome-ignore lint/correctness/noEmptyPattern: Playwright reads a fixture's needs from the pattern.
    async ({}, use) => {
      const folder = await mkdtemp(join(tmpdir(), "contrail-page-"));
      await use(folder);
      await rm(folder, { recursive: true });
    },
    forWorker,
  ],
  echo: [async ({ folder }, use) => use(await recordEcho(folder)), forWorker],

  cluster: [
    async ({ folder }, use) => {
      const [home, settings] = [join(folder, "cluster"), join(folder, "cluster/client.toml")];
      const operate = (...words: string[]) => run(PROGRAM, "cluster", ...words, "--dir", home);
      try {
        const shape = ["--nodes", "3", "--cores-per-node", "2", "--default-reader", "everyone"];
        await run(
          "flock",
          "--close",
          START_SLOT,
          PROGRAM,
          "cluster",
          "up",
          ...shape,
          "--dir",
          home,
        );
        const administer = (...words: string[]) => run(PROGRAM, ...words, "--cluster", settings);
        const urls = (await readFile(settings, "utf8")).match(/https:[^"]+/g) ?? [];
        await use({
          urls,
          settings,
          operate,
          token: await administer("token", "issue", "marta"),
          contrail: administer,
        });
      } finally {
        await operate("down");
      }
    },
    forWorker,
  ],

  uiLink: [({ echo }, use) => serve(echo, use), forWorker],
  shopLink: [async ({ folder }, use) => serve(await recordShop(folder), use), forWorker],
  sqliteLink: [
    async ({ folder }, use) => {
      const recording = join(folder, "sqlite");
      await run(PROGRAM, "generate", "sqlite", "--instructions", "1e8", "--out", recording);
      await serve(recording, use);
    },
    forWorker,
  ],

  page: async ({ page }, use) => {
    const faults: string[] = [];
    page.on("pageerror", (error) => faults.push(String(error)));
    page.on("console", (line) => {
      // The browser logs every refusal by the API, and the tests provoke some.
      if (line.type() === "error" && !line.text().startsWith("Failed to load"))
        faults.push(line.text());
    });
    page.on("request", (request) => {
      const isForeign = new URL(request.url()).origin !== new URL(page.url()).origin;
      if (isForeign && !request.isNavigationRequest()) faults.push(`it loaded ${request.url()}`);
    });
    await use(page);
    expect(faults).toEqual([]);
  },
});

/** Repeats a request only while it is `unavailable`, as any client must. The next reply counts. */
export async function firstReply(ask: () => Promise<APIResponse>): Promise<APIResponse> {
  let reply = await ask();
  while (reply.status() === 503) reply = await ask();
  return reply;
}

export const region = (page: Page, name: string) => page.getByLabel(name, { exact: true });

export const button = (within: Page | Locator, name: string | RegExp) =>
  within.getByRole("button", { name, exact: true });

export const byte = (within: Locator, offset: number) =>
  within.locator(`[data-offset="${offset}"]`).first();

/** Waits until the bytes that look a certain way spell a text. */
export const expectSpelled = (within: Locator, look: "marked" | "lit" | "selected", text: string) =>
  expect.poll(async () => (await within.locator(`.${look}`).allTextContents()).join("")).toBe(text);

export async function signIn(page: Page, token: string) {
  await page.getByLabel("Your token").fill(token);
  await page.keyboard.press("Enter");
}

export async function search(page: Page, fields: Record<string, string>) {
  const form = page.getByRole("form", { name: "Search" });
  for (const [name, text] of Object.entries(fields))
    await form.locator(`[name=${name}]`).fill(text);
  await page.keyboard.press("Enter");
}

/** Drags between two places, each a part of the element's width. */
export async function drag(element: Locator, from: number, to: number) {
  const { width = 0, height = 0 } = (await element.boundingBox()) ?? {};
  await element.hover({ position: { x: from * width, y: height / 2 } });
  await element.page().mouse.down();
  await element.hover({ position: { x: to * width, y: height / 2 } });
  await element.page().mouse.up();
}

/** With SCREENSHOTS set to a folder, the tests leave the documents' pictures there. */
export async function photograph(page: Page, name: string, height: number) {
  const [folder, size] = [process.env.SCREENSHOTS, page.viewportSize()];
  if (!folder || !size) return;
  await page.setViewportSize({ ...size, height });
  await page.screenshot({ path: join(folder, `${name}.png`), animations: "disabled" });
  await page.setViewportSize(size);
}
