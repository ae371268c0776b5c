// What the page shows while its requests fail.

import { expect, type Page } from "@playwright/test";
import { button, region, search, test } from "./harness";

/** Refuses the requests for recordings until the function that it gives is called. */
async function beginOutage(page: Page) {
  const routes = /\/v1\/recordings/;
  const json = { code: "unavailable", message: "the store is away", retry_after_seconds: 1 };
  await page.route(routes, (route) => route.fulfill({ status: 503, json }));
  return () => page.unroute(routes);
}

async function openByName(page: Page, link: string) {
  await page.goto(link);
  await expect(region(page, "Events")).toContainText("parcel P0 ");
  await page.goto(`${new URL(link).origin}/#/recordings/echo`);
  await search(page, { text: "absent" });
  await expect(region(page, "Events")).toContainText("No event fits");
}

for (const [what, fields] of [
  ["a text", { text: "parcel P7 " }],
  ["a time", { text: "parcel P7 ", from: "06:00" }],
] as const) {
  test(`a search for ${what} shows no earlier result during an outage`, async ({
    page,
    uiLink,
  }) => {
    await openByName(page, uiLink);
    const [events, endOutage] = [region(page, "Events"), await beginOutage(page)];
    await search(page, fields);
    await expect(events).toContainText("The store is away. Trying again");
    await expect(events).not.toContainText("No event fits");
    await expect(events).toContainText("This server cannot answer now");
    await expect(events).not.toContainText("No event fits");

    await endOutage();
    await button(events, "Try again").click();
    await expect(events).toContainText("2 events in all");
  });
}

test("a search that is overtaken does not replace the later one", async ({ page, uiLink }) => {
  await openByName(page, uiLink);
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  await page.route(/from=06%3A01/, (route) => released.then(() => route.continue()));
  await search(page, { text: "parcel P7 ", from: "06:01" });
  await expect(region(page, "Events")).toHaveText("Searching…");
  await search(page, { text: "parcel P8 ", from: "" });
  await expect(region(page, "Events")).toContainText("parcel P8 ");

  const late = page.waitForResponse(/from=06%3A01/);
  release();
  await (await late).finished();
  await button(region(page, "Events"), "input 10").click();
  await expect(page).toHaveURL(/text=parcel\+P8/);
});
