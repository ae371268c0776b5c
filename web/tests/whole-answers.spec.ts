// The page never shows a part as the whole, and leads to the rest.

import { join } from "node:path";
import { expect } from "@playwright/test";
import {
  test as base,
  button,
  drag,
  expectSpelled,
  message,
  record,
  region,
  search,
  serve,
} from "./harness";

const MESSAGES_PER_MINUTE = 600;

/** One message a minute for ten hours, each on its own channel. A third are TRACK, and all say so. */
const test = base.extend<object, { manyLink: string }>({
  manyLink: [
    async ({ folder }, use) => {
      const messages = Array.from({ length: 600 }, (_, at) =>
        message(at * MESSAGES_PER_MINUTE, at, `${at % 3 ? "NOTE on " : ""}TRACK ${at};`),
      );
      await serve(await record(join(folder, "many"), "tests/echo.c", messages), use);
    },
    { scope: "worker" },
  ],
});

test.beforeEach(({ page, manyLink }) => page.goto(manyLink));

test("the ends of a query are drawn and counted, and lead back to its rows", async ({ page }) => {
  await button(page, "What did the inputs touch?").click();
  await button(page, "Edit").click();
  await region(page, "Query").fill('{"sources": [{"events": [100, 299]}], "ends": true}');
  await button(page, "Ask").click();
  await expect(page.getByText("This shows what takes part")).toBeVisible();
  await expect(region(page, "Picture")).toContainText(/200 inputs.*200 outputs/);
  await expect(region(page, "outputs")).toContainText("TRACK 100;");
  await button(page, "sift inputs").click();
  await button(page, "channel").click();
  await expect(region(page, "Groups")).toContainText("200 channels");
  await button(page, "Ask for the ties").click();
  await expect(button(page, "side by side")).toBeVisible();
});

test("Sift counts its groups, and shows every channel and minute", async ({ page }) => {
  const groups = region(page, "Groups");
  await button(page, "What did the inputs touch?").click();
  await button(page, "sift inputs").click();
  for (const [grouping, last] of Object.entries({ channel: "channel 599", minute: "15:59" })) {
    await button(page, grouping).click();
    await expect(groups).toContainText(`600 ${grouping}s`);
    await button(groups, "Show the other 100").click();
    await expect(groups.getByRole("row").nth(599)).toContainText(last);
  }
});

test("a group lists the events that it counted, page by page to the last", async ({ page }) => {
  const inputs = region(page, "inputs");
  await button(page, "What did the inputs touch?").click();
  await button(page, "sift inputs").click();
  await button(page, "word").click();
  await expect(region(page, "Groups")).toContainText("200TRACK");
  await button(page, "TRACK").click();
  await expect(inputs).toContainText("200 of 600 inputs");
  for (const shown of ["51–100", "101–150", "151–200"]) {
    await inputs.getByRole("link", { name: "Next inputs" }).click();
    await expect(inputs).toContainText(`${shown} shown`);
  }
  await expect(inputs.getByRole("article").last()).toContainText("TRACK 597;");
  await expect(inputs.getByRole("link", { name: "Next inputs" })).toHaveCount(0);
});

test("a wide question heeds fields that were typed but not searched", async ({ page }) => {
  await page.locator("[name=from]").fill("07:00");
  await page.locator("[name=to]").fill("noon");
  await button(page, "What did the inputs touch?").click();
  await expect(page.getByRole("alert")).toContainText("expected a time");
  await page.locator("[name=to]").fill("07:15");
  await page.locator("[name=channel]").fill("70-99");
  await button(page, "What did the inputs touch?").click();
  await expect(page.getByRole("heading", { level: 1 })).toContainText(
    "on channels 70–99 from 07:00 until 07:15 ",
  );
  await expect(region(page, "Picture")).toContainText("6 inputs");
});

test("a selection with no events is called that", async ({ page }) => {
  await search(page, { channel: "5000" });
  await button(page, "Where did the outputs come from?").click();
  await expect(page.getByText("This question selects no output")).toBeVisible();
});

test("an answer names its policy, which is table if an edited query has none", async ({ page }) => {
  await button(page, "copy").click();
  await button(page, "What did the inputs touch?").click();
  await expect(page.getByText(/Under copy.*Arithmetic.*not followed/)).toBeVisible();
  await button(page, "Edit").click();
  await region(page, "Query").fill('{"sources": [{"time": ["07:00", "2026-03-02T07:02Z"]}]}');
  await button(page, "Ask").click();
  await expect(page.getByText(/Under table.*Branches.*not followed/)).toBeVisible();
  await expect(region(page, "Picture")).toContainText("3 inputs");
});

test("a double click asks once", async ({ page }) => {
  await search(page, { channel: "123" });
  await expect(region(page, "Events")).toContainText("2 events in all");
  await button(page, "What did the inputs touch?").evaluate((element: HTMLElement) => {
    element.click();
    element.click();
  });
  await expect(region(page, "Picture")).toBeVisible();
  await page.getByRole("link", { name: "Queries" }).click();
  await expect(region(page, "Queries").getByText("on channel 123")).toHaveCount(1);
});

test("a click on an input in the picture lists that input", async ({ page, uiLink }) => {
  await page.goto(uiLink);
  await button(page, "What did the inputs touch?").click();
  await button(page, "Edit").click();
  // The lone input on channel 12 shares its column with 33 earlier ones, which is more than a page.
  const sources = [{ channels: [10, 10] }, { events: [103, 103], bytes: [7, 10] }];
  await region(page, "Query").fill(
    JSON.stringify({ sources: sources.map((term) => ({ bytes: [0, 0], ...term })) }),
  );
  await button(page, "Ask").click();
  await expect(region(page, "Picture")).toContainText("10,001 inputs");
  await drag(region(page, "Picture").locator(".lane.input").last(), 0.002, 0.002);
  await expect(region(page, "inputs").getByRole("article").first()).toContainText("parcel P101 ");
});

test("a text that two events split lists both, each with its part marked", async ({
  page,
  uiLink,
}) => {
  await page.goto(uiLink);
  await button(page, "inputs").click();
  await search(page, { text: "...parcel P1234 " });
  await expect(region(page, "Events").locator("mark")).toHaveText(["...", "parcel P1234 "]);
});

test("Sift groups by a text that was typed but not searched", async ({ page }) => {
  await button(page, "What did the inputs touch?").click();
  await button(page, "sift inputs").click();
  await region(page, "Text").fill("NOTE");
  await button(page, "channel").click();
  await expect(region(page, "Groups")).toContainText("400 channels");
});

test("a search takes any case or an expression, and Sift groups by a field", async ({ page }) => {
  const events = region(page, "Events");
  await button(page, "any case").click();
  await search(page, { text: "track 599;" });
  await expect(events).toContainText("NOTE on TRACK 599;");
  await button(page, "regex").click();
  await search(page, { text: "^TRACK 5[67];" });
  await expect(events).toContainText("TRACK 57;");
  await expect(events).not.toContainText("TRACK 56;");
  await search(page, { peer: "nobody" });
  await expect(events).toContainText("rite a peer as");

  await search(page, { text: "", peer: "" });
  await button(page, "What did the inputs touch?").click();
  await button(page, "sift outputs").click();
  await button(page, "field").click();
  await search(page, { field: "TRACK (5)9\\d;" });
  await expect(region(page, "Groups")).toContainText("590(no match)");
  await button(region(page, "Groups"), "5").click();
  await expect(region(page, "outputs")).toContainText("10 of 600 outputs");
});

test("Sift takes a preset or expressions for the framing of a field", async ({ page, folder }) => {
  const requests = ["to=ann\nGET ", "1\n", "to=bob\n"].map((text, at) => message(at, 1, text));
  const recording = await record(join(folder, "framed"), "tests/echo.c", requests);
  await serve(recording, async (link) => {
    await page.goto(link);
    await button(page, "What did the inputs touch?").click();
    await button(page, "sift outputs").click();
    await button(page, "field").click();
    await search(page, { field: "to=(\\w+)" });
    const groups = region(page, "Groups").getByRole("row").getByRole("button");
    await expect(groups).toHaveText(["ann or bob or (no match)", "bob"]);
    await button(page, "lines").click();
    await expect(groups).toHaveText(["(no match)", "ann", "bob"]);
    await button(page, "custom").click();
    await search(page, { requests: "ann", replies: "ann" });
    await expect(groups).toHaveText(["ann or bob"]);
  });
});

test("a group that is loading shows none of the previous group's events", async ({ page }) => {
  await button(page, "What did the inputs touch?").click();
  await button(page, "sift outputs").click();
  await button(page, "field").click();
  await search(page, { field: "TRACK (5[89])\\d;" });
  const [groups, outputs] = [region(page, "Groups"), region(page, "outputs")];
  await button(groups, "58").click();
  await expect(outputs).toContainText("TRACK 580;");

  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  await page.route(/within=59/, (route) => released.then(() => route.continue()));
  await button(groups, "59").click();
  await expect(page.getByText("Reading the answer")).toBeVisible();
  await expect(page.getByText("TRACK 580;")).toBeHidden();
  await expect(groups).toBeVisible();
  release();
  await expect(outputs).toContainText("TRACK 590;");
});

test("a wide question is not asked as if it heeded a peer", async ({ page }) => {
  await page.locator("[name=peer]").fill("10.9.9.9");
  await expect(button(page, "What did the inputs touch?")).toBeDisabled();
  await expect(page.getByText("These questions cannot choose a peer")).toBeVisible();
});

test("a long input shows its far causes, and counts those that it has no room for", async ({
  page,
  folder,
}) => {
  const text = [..."0123456789"].map((digit) => digit.padEnd(2000, ".")).join("");
  const recording = await record(join(folder, "sum"), "tests/sum.c", [message(0, 1, text)]);
  await serve(recording, async (link) => {
    await page.goto(link);
    await page.getByLabel("Global variable").fill("total");
    await page.keyboard.press("Enter");
    await expectSpelled(region(page, "input 0"), "marked", "01234567");
    await expect(region(page, "input 0")).toContainText("And 2 more marked bytes");
  });
});
