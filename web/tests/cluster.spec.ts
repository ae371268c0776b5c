// The page as a cluster's nodes serve it.

import { readFile } from "node:fs/promises";
import { expect, type Request } from "@playwright/test";
import {
  button,
  byte,
  drag,
  expectSpelled,
  firstReply,
  PARCEL_BYTES,
  PARCELS,
  photograph,
  recordBlend,
  recordEcho,
  recordLeak,
  region,
  search,
  signIn,
  test,
} from "./harness";

test("a wrong reply leads to its cause, and a colleague sees the same", async ({
  page,
  cluster,
}) => {
  await cluster.contrail("generate", "routing", "--instructions", "1e9", "--upload", "morning");
  await page.goto(`${cluster.urls[0]}`);
  await signIn(page, "a guess");
  await expect(page.getByRole("alert")).toContainText("unknown or revoked");
  await signIn(page, cluster.token);
  await page.getByRole("link", { name: "morning" }).click();

  await test.step("search", async () => {
    await search(page, { text: "ROUTE", channel: "100" });
    await expect(region(page, "Events")).toContainText(/\d+ events in all/);
    await region(page, "Events").getByText("ROUTE seconds=36455").click();
    await byte(region(page, "Event"), 16).click();
    await expectSpelled(region(page, "Event"), "selected", "36455");
    await photograph(page, "search", 570);
  });

  const [inputs, outputs] = [region(page, "inputs"), region(page, "outputs")];
  const report = inputs.getByRole("article").filter({ hasText: "heavy traffic" });
  await test.step("query", async () => {
    await button(page, /Where did bytes 14–18 come from/).click();
    await expect(region(page, "Picture")).toContainText("3 inputs");
    await expectSpelled(outputs, "marked", "36455");
    await expectSpelled(report, "marked", "36200");
    await byte(report, 12).hover();
    await expectSpelled(outputs, "lit", "36455");
    await byte(report, 0).hover();
    await expectSpelled(outputs, "lit", "");
  });

  const steps = region(page, "Path").locator(".step");
  await test.step("explain", async () => {
    await byte(report, 12).click();
    await button(report, "Path").click();
    await expect(steps.first()).toContainText("read the input");
    await expect(steps.last()).toContainText("sent the output");
    await expect(region(page, "Path")).toContainText(/lay for 4 h/);
    await expect(region(page, "Path")).toContainText(/arc->seconds = seconds;.*= 36200/);
    await photograph(page, "answer", 650);
  });

  await test.step("the link works on another node, where there is no token yet", async () => {
    await button(page, "Copy link").click();
    const link = await page.evaluate(() => navigator.clipboard.readText());
    expect(link).not.toContain(cluster.token);
    await page.goto(link.replace(`${cluster.urls[0]}`, `${cluster.urls[1]}`));
    await signIn(page, cluster.token);
    await expectSpelled(report, "selected", "36200");
    await expect(steps.last()).toContainText("sent the output");
  });

  await test.step("follow-up", async () => {
    await button(report, "What did it touch?").click();
    await expect(page.getByRole("heading", { level: 1 })).toContainText(
      /What did bytes 12–16 of input/,
    );
    await expect(outputs).toContainText("ROUTE seconds=36455");
    await page.goBack();
    await expect(steps.last()).toContainText("sent the output");
  });

  await test.step("the cluster", async () => {
    await page.keyboard.press("3");
    await expect(region(page, "Nodes").getByText(/\d of 2/)).toHaveCount(3);
    await expect(region(page, "Queries")).toContainText(/Where did bytes 14–18.*marta.*done/);
  });
});

test("three million results stream, page and narrow", async ({ page, cluster, echo }) => {
  const recording = await cluster.contrail("upload", echo);
  const [inputs, outputs] = [region(page, "inputs"), region(page, "outputs")];
  const replies: Promise<number>[] = [];
  const weigh = (request: Request) => {
    if (request.url().includes("/v1/"))
      replies.push(request.sizes().then((sizes) => sizes.responseBodySize));
  };
  page.on("requestfinished", weigh);
  await page.goto(`${cluster.urls[0]}/#/recordings/${recording}?channel=10-12`);
  await signIn(page, cluster.token);
  await button(page, "Where did the outputs come from?").click();
  await expect(page.getByText("30,000 rows")).toBeVisible();
  await button(page, "byte").click();
  await expect(
    page.getByText(`${(PARCELS * PARCEL_BYTES).toLocaleString("en-US")} rows`),
  ).toBeVisible();
  await expect(region(page, "Picture")).toContainText("30,000 inputs30,000 outputs");
  await expect(outputs).toContainText("parcel P0 ");

  const lane = region(page, "Picture").locator(".lane.output").first();
  await test.step("paging", async () => {
    await page.evaluate(() => {
      location.hash += `${location.hash.includes("?") ? "&" : "?"}path=0-0`;
    });
    await expect(region(page, "Path")).toBeVisible();
    await outputs.getByRole("link", { name: "Next outputs" }).click();
    await expect(region(page, "Path")).toHaveCount(0);
    await expect(inputs.getByRole("article").first()).toContainText("parcel P25 ");
    await drag(lane, 0.998, 0.998);
    await expect(outputs.getByRole("article").first()).toContainText(/parcel P298\d\d /);
    await byte(outputs, 3).hover();
    await expectSpelled(inputs, "lit", "c");
  });

  // A later reply's size would be awaited by nobody, and fail the test if the page closed first.
  page.off("requestfinished", weigh);
  // What keeps the page quick on any machine is that little ever reaches it.
  expect(Math.max(...(await Promise.all(replies)))).toBeLessThan(500_000);
  expect(await page.locator("*").count()).toBeLessThan(10_000);

  await drag(lane, 0.25, 0.5);
  await expect(page.getByRole("heading", { level: 1 })).toContainText("on channel 10 from 06:12");
  await expect(region(page, "Picture")).toContainText(/2,[45]\d\d outputs/);
});

test("a recording is linked, and a query of its graph leaves a trace", async ({
  page,
  cluster,
  folder,
}) => {
  const recording = await cluster.contrail("upload", await recordEcho(folder, 200_000));
  await page.goto(`${cluster.urls[0]}/#/recordings/${recording}?channel=10-12`);
  await signIn(page, cluster.token);
  const graph = region(page, "Graph for copy");

  await test.step("linking", async () => {
    // So small a recording may be linked within the first request, so the list is answered here.
    const progress = { instructions: "1000", instructions_done: "400" };
    await expect(button(graph, "Link")).toBeVisible();
    await page.route("**/graphs", (route) =>
      route.fulfill({
        json: { graphs: [{ policy: "copy", state: "linking", link: "1", progress }] },
      }),
    );
    await button(graph, "Link").click();
    await expect(graph).toContainText("replayed 40%");
    await expect(button(graph, "Cancel")).toBeVisible();
    await page.unroute("**/graphs");
    await expect(graph).toContainText(/linked, [\d.]+ [KM]iB/);
    await page.reload();
    await expect(graph).toContainText("linked");
    await expect(button(region(page, "Graph for index"), "Link")).toBeVisible();
  });

  await button(page, "copy").click();
  await button(page, "Where did the outputs come from?").click();
  await expect(page.getByText(/200,000 rows in .* · linked/)).toBeVisible();
  await button(page, "byte").click();
  await expect(page.getByText(/20,000,000 rows in .* · linked/)).toBeVisible();

  await test.step("its trace", async () => {
    await button(page, "Details").click();
    await expect(region(page, "Details")).toContainText(/Class (batch|bulk) · holds nothing/);
    const download = page.waitForEvent("download");
    await button(page, "Download the trace").click();
    const trace = JSON.parse(await readFile(await (await download).path(), "utf8"));
    expect(trace.traceEvents).not.toEqual([]);
  });
});

test("running queries show their graph or their epochs", async ({ page, cluster, folder }) => {
  const recording = await cluster.contrail("upload", await recordBlend(folder));
  await cluster.contrail("link", recording, "--policy", "data");
  await page.goto(`${cluster.urls[0]}/#/recordings/${recording}?channel=10-12`);
  await signIn(page, cluster.token);
  await button(page, "data").click();
  await button(page, "Where did the outputs come from?").click();
  await expect(page.getByText(/30,000 rows in .* · linked/)).toBeVisible();

  // A stalled store would keep a query at work too, but within seconds that gives up its graph.
  const progress = region(page, "Progress");
  const whileItRuns = async (look: () => Promise<void>) => {
    const place = await button(page, "byte").boundingBox();
    await button(page, "byte").click();
    await look();
    expect((await button(page, "byte").boundingBox())?.x).toBeCloseTo(Number(place?.x), -1);
    await button(page, "Cancel").click();
    await expect(page.getByRole("alert")).toContainText("cancelled by marta");
    // The answer from before the cancelled query is still there, and can be paged.
    await page.goBack();
    await expect(page.getByText(/30,000 rows in/)).toBeVisible();
    await region(page, "outputs").getByRole("link", { name: "Next outputs" }).click();
    await expect(region(page, "inputs").getByRole("article").first()).toContainText("parcel P25 ");
  };

  await test.step("a linked query", () =>
    whileItRuns(async () => {
      await expect(progress).toContainText("Reading the linked graph");
      await expect(progress).not.toContainText(/epoch|reused/);
      await button(page, "Details").click();
      await expect(region(page, "Details")).toContainText(/holds \d+ tasks?, .* of memory/);
    }));

  await page.route("**/v1/queries", (route) =>
    route.continue({ postData: { ...route.request().postDataJSON(), cold: true } }),
  );
  await button(page, "Edit").click();
  await button(page, "Ask").click();
  await expect(page.getByText(/30,000 rows in .* · (cold|mixed|warm)/)).toBeVisible();
  await test.step("a query by its own passes", () =>
    whileItRuns(async () => {
      for (const name of ["Replay", "Backward pass", "Forward pass"]) {
        await expect(progress.getByRole("img", { name })).toContainText(/instructions on node-\d/);
      }
      await expect(progress).toContainText(/[1-9]\d* reused/);
      await expect(region(page, "outputs")).toContainText("parcel P0 ");
      for (const url of cluster.urls) {
        const route = `${url}/v1${page.url().split("#")[1]}/epochs`;
        const headers = { authorization: `Bearer ${cluster.token}` };
        const reply = await firstReply(() => page.request.get(route, { headers }));
        expect(reply.status()).toBe(200);
        expect((await reply.json()).epochs.length).toBeGreaterThan(0);
      }
    }));
});

test("a watch raises an alert, whose links lead to the leak", async ({ page, cluster, folder }) => {
  await cluster.contrail("upload", await recordLeak(folder), "--name", "leaky");
  await page.goto(`${cluster.urls[0]}/#/watches`);
  await signIn(page, cluster.token);
  await page.getByLabel("Service").fill("leaky");
  await page.getByLabel("Secret").fill("card=(\\d+)");
  await page.getByLabel("Customer").fill("to=(\\w+)");
  await page.getByLabel("Past outputs too").check();
  await button(page, "Watch").click();
  const alert = region(page, "Alerts").getByRole("link", { name: /reached another customer/ });
  await expect(alert).toBeVisible();
  const id = page.url().split("/").at(-1) ?? "";
  await alert.click();
  await expect(region(page, "Leak")).toContainText("A secret of ann reached bob");
  const { alerts } = JSON.parse(await cluster.contrail("watch", "alerts", id, "--json"));
  await page.goto(`${cluster.urls[0]}/${new URL(alerts.at(-1).link).hash}`);
  await expect(region(page, "Leak")).toContainText(/A secret reached an output.*card=2222/s);
  await cluster.contrail("watch", "delete", id);
});
