// The page's tables, against those of the command line.

import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, type Page } from "@playwright/test";
import { asyncBufferFromFile, parquetReadObjects } from "hyparquet";
import { button, message, PROGRAM, record, run, serve, test } from "./harness";

const FORMATS = {
  csv: "CSV",
  parquet: "Parquet",
};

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
    for (const [format, label] of Object.entries(FORMATS)) {
      const options = ["--format", format, ...(withEvents ? ["--with-events"] : [])];
      await run(PROGRAM, "query", echo, "--spec", spec, "--out", out, "--jobs=2", ...options);
      const download = page.waitForEvent("download");
      await button(page, label).click();
      const read = format === "parquet" ? records : (path: string) => readFile(path, "utf8");
      const [found, expected] = [await read(await (await download).path()), await read(out)];
      expect(expected.length).toBeGreaterThan(200);
      expect(found).toEqual(expected);
    }
  });
}

test("a table that is too large is refused at once, with a command that works", async ({
  page,
  uiLink,
  echo,
  folder,
}) => {
  // It has 1.2 million rows, in less text than the page would refuse.
  await open(page, uiLink, { sinks: [{ events: [2, 12_001] }] });
  await expect(page.getByText("1,200,000 rows")).toBeVisible();
  const fetched: string[] = [];
  page.on("request", (request) => fetched.push(request.url()));
  await button(page, FORMATS.csv).click();
  await expect(page.getByRole("alert")).toContainText(
    /contrail query FOLDER --spec query-[\w-]+\.json --format csv/,
  );
  expect(fetched.filter((url) => url.includes("/results"))).toEqual([]);

  const download = page.waitForEvent("download");
  await button(page, "Save the query").click();
  const [spec, out] = [await (await download).path(), join(folder, "large.csv")];
  await run(PROGRAM, "query", echo, "--spec", spec, "--format", "csv", "--out", out, "--jobs=2");
  expect((await readFile(out, "utf8")).trimEnd().split("\n")).toHaveLength(1_200_001);
});

test("a CSV table says that it is UTF-8, and has no formula", async ({ page, folder }) => {
  const city = await record(join(folder, "city"), "tests/echo.c", [message(0, 7, "Köln;=1")]);
  await serve(city, async (link) => {
    await open(page, link, { grain: "event" });
    const download = page.waitForEvent("download");
    await button(page, FORMATS.csv).click();
    expect(await readFile(await (await download).path(), "utf8")).toMatch(
      /^\ufeffsink.*"""Köln\\u003b=1"""/s,
    );
  });
});

test("different tables are saved under different names", async ({ page, uiLink }) => {
  const names = new Set<string>();
  for (const event of [2, 3]) {
    await open(page, uiLink, { sinks: [{ events: [event, event] }] });
    for (const withEvents of [true, false]) {
      await page.getByRole("checkbox").setChecked(withEvents);
      for (const label of Object.values(FORMATS)) {
        const download = page.waitForEvent("download");
        await button(page, label).click();
        names.add((await download).suggestedFilename());
      }
    }
  }
  expect(names.size).toBe(8);
});

test("a table says how much of a long text it cuts", async ({ page, folder }) => {
  const long = await record(join(folder, "long"), "tests/echo.c", [
    message(0, 7, "x".repeat(1500)),
  ]);
  await serve(long, async (link) => {
    await open(page, link, { grain: "event" });
    const download = page.waitForEvent("download");
    await button(page, "Parquet").click();
    expect(await records(await (await download).path())).toMatchObject([
      { sink_bytes_cut: 476n, source_bytes_cut: 476n },
    ]);
    await page.goto("about:blank");
  });
});

test("an answer that is too large to store says so, and shows its rows", ({ page, echo }) => {
  const look = async (link: string) => {
    await open(page, link, {});
    await expect(page.getByText(/It has an estimated [\d.]+ MiB/)).toBeVisible();
    await expect(page.getByText(/about [\d,]+ rows in/)).toBeVisible();
    await expect(page.getByRole("link", { name: "Next outputs" })).toBeVisible();
    await page.goto("about:blank");
  };
  return serve(echo, look, ["--answer-size", "160KB"]);
});
