// The page's tables, against those of the command line.

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { asyncBufferFromFile, parquetReadObjects } from "hyparquet";
import { button, PROGRAM, run, serve, test } from "./harness";

/** The hostile message, a dense stretch of events, and some that are far apart. */
const sinks = [[0, 1], [200, 400], ...[7000, 19_000, 30_001].map((one) => [one, one])].map(
  (events) => ({ events }),
);

async function open(page: Page, uiLink: string, query: object) {
  const { origin, hash } = new URL(uiLink);
  const [, recording, token] = hash.match(/recordings\/(\w+)\?token=(.*)/) ?? [];
  const headers = { authorization: `Bearer ${token}` };
  const data = { recording, query };
  const { id } = await (await page.request.post(`${origin}/v1/queries`, { headers, data })).json();
  await page.goto(uiLink);
  await expect(page).not.toHaveURL(/token/);
  await page.goto(`${origin}/#/queries/${id}`);
  await button(page, "Download").click();
}

const records = async (path: string) =>
  parquetReadObjects({
    file: await asyncBufferFromFile(path),
    parsers: { timestampFromNanoseconds: (nanoseconds: bigint) => nanoseconds },
  });

for (const [grain, withEvents] of [
  ["byte", true],
  ["event", true],
  ["byte", false],
] as const) {
  test(`a download equals the command line's table: ${grain}, ${withEvents}`, async ({
    page,
    uiLink,
    echo,
    folder,
  }) => {
    const [spec, out] = [join(folder, "query.json"), join(folder, "table")];
    await writeFile(spec, JSON.stringify({ sinks, grain }));
    await open(page, uiLink, { sinks, grain });
    await page.getByRole("checkbox").setChecked(withEvents);
    for (const format of ["CSV", "Parquet"]) {
      const options = ["--format", format.toLowerCase(), ...(withEvents ? ["--with-events"] : [])];
      await run(PROGRAM, "query", echo, "--spec", spec, "--out", out, "--jobs=2", ...options);
      const download = page.waitForEvent("download");
      await button(page, format).click();
      const read = format === "CSV" ? (path: string) => readFile(path, "utf8") : records;
      const [found, expected] = [await read(await (await download).path()), await read(out)];
      expect(expected.length).toBeGreaterThan(200);
      expect(found).toEqual(expected);
    }
  });
}

test("a table that is too large is left to the command line", async ({ page, uiLink }) => {
  await open(page, uiLink, {});
  await button(page, "CSV").click();
  await expect(page.getByRole("alert")).toContainText(/contrail results \w+ --format csv/);
});

test("an answer that is too large to store says so, and shows its rows", ({ page, echo }) => {
  const look = async (link: string) => {
    await open(page, link, {});
    await expect(page.getByText(/It has an estimated [\d.]+ MiB/)).toBeVisible();
    await expect(page.getByText(/about [\d,]+ rows in/)).toBeVisible();
    await expect(page.getByRole("link", { name: "Next outputs" })).toBeVisible();
    await page.goto("about:blank");
  };
  return serve(echo, look, ["--answer-size", "5MB"]);
});
