// Questions about several recordings: a flow across them, and a search of them all.

import { mkdtemp, readFile } from "node:fs/promises";
import { join } from "node:path";
import { expect } from "@playwright/test";
import { test as base, button, message, record, region, search, signIn } from "./harness";

const CONTROL = 2 ** 32 - 3;
const PRICE: [number, string] = [100, "price 9999;"];
/** `relay-back` passes a feed's price to `relay-front`, and that passes it to a customer. */
const RELAYS: Record<string, [number, string][]> = {
  "relay-back": [
    [CONTROL, "open 100 198.51.100.7 5000 10.0.0.2 7000 1\n"],
    [CONTROL, "open 101 10.0.0.1 5001 10.0.0.2 7000 1\n"],
    PRICE,
  ],
  "relay-front": [
    [CONTROL, "connected 100 10.0.0.2 7000 10.0.0.1 5001 1\n"],
    [CONTROL, "open 101 192.0.2.1 4000 10.0.0.1 80 1\n"],
    PRICE,
  ],
};

const test = base.extend<{ url: string }>({
  url: async ({ folder, cluster }, use) => {
    const own = await mkdtemp(join(folder, "relays-"));
    for (const [name, texts] of Object.entries(RELAYS)) {
      const messages = texts.map(([channel, text], index) => message(index, channel, text));
      await cluster.contrail("upload", await record(join(own, name), "tests/relay.c", messages));
    }
    await use(cluster.urls[0] ?? "");
    for (const name of Object.keys(RELAYS)) await cluster.contrail("recordings", "delete", name);
  },
});

test("a text is found in many recordings, and followed from one into another", async ({
  page,
  cluster,
  url,
}) => {
  await page.goto(`${url}/#/search`);
  await signIn(page, cluster.token);
  await search(page, { text: "9999", names: "nothing-*" });
  await expect(page.getByText("No recording fits")).toBeVisible();
  await search(page, { names: "relay-*" });
  await expect(region(page, "Coverage")).toContainText("4 events in all of 2 recordings");

  await page.getByRole("link", { name: /relay-front\s*output/ }).click();
  await button(page, /Where did this output come from/).click();
  await button(page, "across services").click();
  await expect(region(page, "Legs")).toContainText(
    "relay-front got 11 bytes in 1 input from relay-back",
  );
  await expect(region(page, "Legs")).toContainText("from 198.51.100.7. They were NOT FOLLOWED");
  await expect(page.getByLabel("Peers or networks")).toHaveValue("198.51.100.7");
  await button(page, "Declare as outside").click();
  await expect(region(page, "Legs")).toContainText("from 198.51.100.7. The flow leaves there");
  await expect(page.getByText("This is only a part of the flow")).toHaveCount(0);
  await expect(region(page, "inputs").getByRole("article")).toHaveText([/relay-back.*price 9999;/]);
  await button(page, "crossings too").click();
  await button(page, "peer").click();
  await expect(region(page, "Groups")).toContainText("10.0.0.2:7000");
  await expect(region(page, "Groups")).toContainText("of relay-back");

  const json = { code: "unknown_recording", message: "it has been deleted" };
  await page.route("**/v1/recordings/*", (route) => route.fulfill({ status: 404, json }));
  await page.reload();
  await expect(page.getByText("relay-back (since deleted or expired)")).toBeVisible();
});

test("a bounded flow shows its bounds, and leads to the whole", async ({ page, cluster, url }) => {
  const flow = ["sinks", "relay-back", "--input", "2", "--across", "--outside", "0.0.0.0/0"];
  await cluster.contrail(...flow, "--to", "06:00", "--among", "relay-b*");
  await page.goto(`${url}/#/queries`);
  const token = /^token = "(.*)"/m.exec(await readFile(cluster.settings, "utf8"))?.[1];
  await signIn(page, token ?? "");
  const bounds = "Only ends until 06:00, and only recordings named relay-b*.";
  await page.getByRole("link", { name: bounds }).click();
  await expect(page.getByRole("note")).toContainText(`This is not the whole flow. ${bounds}`);
  await button(page, "Follow all of it").click();
  await expect(region(page, "Legs")).toContainText("to 192.0.2.1. The flow leaves there");
  await expect(page.getByText("This is not the whole flow")).toHaveCount(0);
});
