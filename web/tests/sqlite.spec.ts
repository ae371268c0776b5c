// Each of SQLite's planted incidents, solved in the page from its symptom.

import { expect, type Page } from "@playwright/test";
import { button, expectSpelled, region, search, test } from "./harness";

test.beforeEach(({ page, sqliteLink }) => page.goto(sqliteLink));

async function openReply(page: Page, text: string, channel: string) {
  await button(page, "outputs").click();
  await search(page, { text, channel });
  await expect(region(page, "Events")).toContainText("1 event in all");
  await button(region(page, "Events"), /output \d+/).click();
}

async function expectAmongTheLikeliest(page: Page, text: string) {
  await button(page, "Why this reply?").click();
  const suspect = region(page, "Decisions").getByRole("article").filter({ hasText: text });
  await expect(suspect).toContainText(/#[1-5], read/);
}

test("a wrong total leads to the mistyped price", async ({ page }) => {
  await openReply(page, "458850", "100");
  await button(page, /Where did this output come from/).click();
  await expectSpelled(region(page, "inputs"), "marked", "23501500455000");
});

test("a total that is too low leads to the request that voided a row", async ({ page }) => {
  await openReply(page, "5170", "101");
  await expectAmongTheLikeliest(page, "SET void = 7");
});

test("a wrong choice leads to the price that only a comparison read", async ({ page }) => {
  await openReply(page, "Doormat", "102");
  await expectAmongTheLikeliest(page, "SET cents = 125000");
});

test("the crash leads to the telephone number", async ({ page }) => {
  await expect(region(page, "Crash")).toContainText(/price_of.*postage.*sqlite3VdbeExec/);
  await button(page, "Where did the bad value come from?").click();
  await expectSpelled(region(page, "inputs"), "marked", "442079460");
});
