// A time of day in the search means the day on which the run has it.

import { writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { expect } from "@playwright/test";
import { message, record, search, serve, test } from "./harness";

const MESSAGES_PER_HOUR = 36_000;

test("a time is found after midnight, though the guest read the clock at 0", async ({
  page,
  folder,
}) => {
  const source = join(folder, "early.c");
  const early = "__attribute__((constructor)) static void early(void) { contrail_clock(); }";
  await writeFile(source, `#include "${resolve("tests/echo.c")}"\n${early}\n`);
  // One message on each hour, from 06:00 to 08:00 of the next day.
  const hourly = Array.from({ length: 27 }, (_, hour) => message(hour * MESSAGES_PER_HOUR, 7, "x"));
  await serve(await record(join(folder, "early"), source, hourly), async (link) => {
    await page.goto(link);
    await search(page, { from: "22:30", to: "01:30" });
    await expect(page.getByText("6 events in all")).toBeVisible();
    await search(page, { from: "07:00", to: "" });
    await expect(page.getByRole("alert")).toContainText("on several days");
    await page.goto("about:blank");
  });
});
