// A wrong choice, a voided row, a variable and a crash, each solved in the page.

import { expect } from "@playwright/test";
import { button, expectSpelled, recordLeak, region, search, serve, test } from "./harness";

test.beforeEach(({ page, shopLink }) => page.goto(shopLink));

test("a crash shows its stack, and leads to the input behind the bad address", async ({ page }) => {
  await expect(region(page, "Crash")).toContainText(
    /write_note.*close_the_day.*write_note\(\);.*main/,
  );
  await button(page, "Where did the bad value come from?").click();
  await expect(region(page, "input 7")).toContainText("N0 12");
  await expectSpelled(region(page, "inputs"), "marked", "12");
});

test("a reply with no source leads to the decision that chose it", async ({ page }) => {
  await button(page, "output 1").click();
  await button(page, /Where did this output come from/).click();
  await expect(page.getByText(/Branches.* are not followed/)).toBeVisible();
  await button(page, "Why this reply?").click();
  await expect(region(page, "Exchange")).toContainText(/F2.*FRAUD.*is a guess/);
  await expect(region(page, "Exchange")).toContainText("can be any of 7 inputs");
  const first = region(page, "Decisions").getByRole("listitem").first();
  await expect(first).toContainText(/order->cents > shop.limit.*L0 500.*A2 700/);
});

test("an input that touched no output is found where it was compared", async ({ page }) => {
  await button(page, "input 4").click();
  await button(page, /What did this input touch/).click();
  await expect(page.getByText("this clears no input")).toBeVisible();
  await button(page, "Where was it compared?").click();
  await expect(region(page, "Decisions")).toContainText("if (order->is_void) continue;");
  await expect(page.getByText("Other inputs were not followed")).toBeVisible();
  await expect(region(page, "Decisions")).not.toContainText("read alone");
});

test("a variable is traced by its name, and a wrong name is explained", async ({ page }) => {
  await search(page, { to: "06:00:00.250" });
  const name = page.getByLabel("Global variable");
  await name.fill("shop.total");
  await name.press("Enter");
  await expect(page.getByRole("alert")).toContainText("limit, orders, note, hook");
  await name.fill("shop.orders");
  await name.press("Enter");
  await expect(page.getByRole("heading", { level: 1 })).toContainText("shop.orders");
  await expect(region(page, "Value")).toContainText("cents = 250");
  await expectSpelled(region(page, "inputs"), "marked", "25070040");
});

test("a secret that reached another customer is found by its pattern", async ({ page, folder }) => {
  await serve(await recordLeak(folder), async (link) => {
    await page.goto(link);
    await page.getByRole("link", { name: "Leaks" }).click();
    await page.getByLabel("Secret").fill("card=(\\d+)");
    await button(page, "Find leaks").click();
    await expect(region(page, "Count")).toContainText("2 flows.");
    await page.getByLabel("Customer").fill("to=(\\w+)");
    await button(page, "Find leaks").click();
    await expect(region(page, "Count")).toContainText("1 leak.");
    await expect(region(page, "Leak")).toContainText("A secret of ann reached bob");
    await expectSpelled(region(page, "Leak"), "marked", "22222222");
  });
});
