// What changes on a cluster while the page is open: a run grows, a token is revoked, a node dies.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { expect } from "@playwright/test";
import {
  button,
  firstReply,
  message,
  PARCEL_BYTES,
  PROGRAM,
  region,
  search,
  signIn,
  test,
} from "./harness";

test("a growing run shows all that is saved, after a reload and after a search", async ({
  page,
  cluster,
  echo,
}) => {
  const options = [
    "--continuous",
    "--checkpoint-every",
    "1s",
    "--upload",
    "growing",
    "--cluster",
    cluster.settings,
  ];
  const recorder = spawn(PROGRAM, ["record", `${echo}.elf`, "--traffic", "-", ...options], {
    stdio: ["pipe", "ignore", "inherit"],
  });
  const exit = once(recorder, "exit");
  let sent = 0;
  /** Sends a text, and more after it, and waits until the text is saved. */
  const save = async (text: string) => {
    const number = sent;
    for (const one of [text, ".", ".", "."]) recorder.stdin.write(message(600 * sent++, 7, one));
    const savedOutputs = async () => {
      const { recordings } = JSON.parse(await cluster.contrail("recordings", "--json"));
      return Number(
        recordings.find((one: { name: string }) => one.name === "growing")?.facts.outputs ?? 0,
      );
    };
    await expect.poll(savedOutputs).toBeGreaterThan(number);
  };
  try {
    recorder.stdin.write("TRAFFIC1");
    await save("first");
    await page.goto(`${cluster.urls[0]}`);
    await signIn(page, cluster.token);
    await page.getByRole("link", { name: "growing" }).click();
    await expect(region(page, "Events")).toContainText("first");
    await save("second");
    await page.reload();
    await expect(region(page, "Events")).toContainText("second");
    await save("third");
    await search(page, { text: "third" });
    await expect(region(page, "Events")).toContainText("2 events in all");

    await button(page, "What did the inputs touch?").click();
    await expect(page.getByText("This answer covers the run only up to")).toBeVisible();
    await expect(page.getByText("all of an event is marked and counted")).toBeVisible();
    await save("fourth");
    await page.reload();
    await button(page, "Ask about all of it").click();
    await expect(region(page, "outputs")).toContainText("fourth");
    await page.goto(`${cluster.urls[0]}/#/queries`);
    await expect(page.getByRole("cell", { name: "growing", exact: true })).toHaveCount(2);

    await page.goto(`${cluster.urls[0]}/#/recordings/growing?event=input-0`);
    await button(page, "Where was it compared?").click();
    await expect.soft(page.getByText("This answer covers the run only up to")).toBeVisible();
    await page.goto(`${cluster.urls[0]}/#/recordings/growing`);
    await region(page, "Global variable").fill("table");
    await page.keyboard.press("Enter");
    await expect(region(page, "Value")).toBeVisible();
    await expect(page.getByText("This answer covers the run only up to")).toBeVisible();
  } finally {
    recorder.stdin.end();
    await exit;
  }
});

test("a revoked token leads to the sign-in form, which says so", async ({ page, cluster }) => {
  await page.goto(`${cluster.urls[0]}/#/cluster`);
  await signIn(page, await cluster.contrail("token", "issue", "leaver"));
  await expect(region(page, "Nodes")).toBeVisible();
  const line = (await cluster.contrail("token", "list"))
    .split("\n")
    .find((one) => one.includes("leaver"));
  await cluster.contrail("token", "revoke", `${line?.split(" ")[0]}`);
  await expect(page.getByLabel("Your token")).toBeVisible();
  await expect(page.getByRole("alert")).toContainText("revoked");
  const second = await page.context().newPage();
  await second.goto(page.url());
  await expect(second.getByRole("alert")).toContainText("revoked");
});

test("a stored answer is shown as rows once its length has expired", async ({
  page,
  cluster,
  echo,
}) => {
  const id = await cluster.contrail("upload", echo, "--name", "expiring");
  await page.goto(`${cluster.urls[0]}/#/recordings/${id}?event=output-2`);
  await signIn(page, cluster.token);
  await button(page, /Where did this output come from/).click();
  await expect(region(page, "inputs")).toContainText("parcel P0");
  const json = { code: "length_expired", message: "the length has expired" };
  await page.route(/v1\/(recordings\/|queries\/.*\/(page|picture))/, (route) =>
    route.fulfill({ status: 410, json }),
  );
  await page.reload();
  await expect(region(page, "Rows").getByRole("row")).toHaveCount(1 + PARCEL_BYTES);
});

test("an ID stays open though the newest length of its run begins later", async ({
  page,
  cluster,
  echo,
}) => {
  const id = await cluster.contrail("upload", echo, "--name", "held");
  const headers = { Authorization: `Bearer ${cluster.token}` };
  const ask = () => page.request.get(`${cluster.urls[0]}/v1/recordings/${id}`, { headers });
  const held = await (await firstReply(ask)).json();
  held.facts.end = "cut_short";
  const newest = {
    ...held,
    id: "0".repeat(64),
    facts: { ...held.facts, kept_from: { instruction: "9" } },
  };
  await page.route(`**/v1/recordings/${id}`, (route) => route.fulfill({ json: held }));
  await page.route(/v1\/recordings\?of=/, (route) =>
    route.fulfill({ json: { recordings: [newest] } }),
  );
  await page.goto(`${cluster.urls[0]}/#/recordings/${id}?text=looked`);
  await signIn(page, cluster.token);
  await expect(region(page, "Events")).toContainText("looked up");
  await expect(page.getByRole("link", { name: "Open its newest part" })).toBeVisible();
});

test("a view whose node has stopped answering says that it may be out of date", async ({
  page,
  cluster,
}) => {
  await page.goto(`${cluster.urls[0]}/#/cluster`);
  await signIn(page, cluster.token);
  await expect(region(page, "Nodes")).toBeVisible();
  await page.route("**/v1/**", (route) => route.abort());
  await expect(page.getByText("This may be out of date").first()).toBeVisible();
});

test("a removed reader cannot open an answer again", async ({ page, cluster, echo }) => {
  const id = await cluster.contrail("upload", echo, "--name", "once-shared");
  const reply = await firstReply(() =>
    page.request.post(`${cluster.urls[0]}/v1/queries`, {
      headers: { Authorization: `Bearer ${cluster.token}` },
      data: { recording: id, query: { sinks: [{ events: [1, 1] }] } },
    }),
  );
  const query = (await reply.json()).id;
  await page.goto(`${cluster.urls[0]}/#/queries/${query}`);
  await signIn(page, cluster.token);
  await expect(page.getByRole("heading", { level: 1 })).toBeVisible();
  await page.goto(`${cluster.urls[0]}/#/cluster`);
  await expect(region(page, "Nodes")).toBeVisible();
  const json = { code: "forbidden", message: "bob is not among the readers" };
  await page.route(`**/v1/queries/${query}`, (route) => route.fulfill({ status: 403, json }));
  await page.goBack();
  await expect(page.getByRole("alert")).toContainText("not among the readers");
  await expect(page.getByRole("heading", { level: 1 })).toHaveCount(0);
});

test("a dead node is shown as gone until it is back", async ({ page, cluster }) => {
  await page.goto(`${cluster.urls[0]}/#/cluster`);
  await signIn(page, cluster.token);
  const { processes } = JSON.parse(await cluster.operate("status", "--json"));
  const { name, pid } = processes.findLast((one: { role: string }) => one.role === "node");
  const row = region(page, "Nodes").getByRole("row").filter({ hasText: name });
  process.kill(pid, "SIGKILL");
  try {
    await expect(row).toContainText("Gone");
    expect(await cluster.contrail("nodes")).toMatch(new RegExp(`Gone.*${name}`));
  } finally {
    await cluster.operate("start", name);
  }
  await expect(row).toContainText(/\d of 2/);
});

test("the page waits out a short outage by itself", async ({ page, cluster }) => {
  let refusalsLeft = 6;
  const json = { code: "unavailable", message: "etcd has no leader" };
  await page.route("**/v1/cluster", (route) =>
    refusalsLeft-- > 0 ? route.fulfill({ status: 503, json }) : route.continue(),
  );
  await page.goto(`${cluster.urls[0]}/#/cluster`);
  await signIn(page, cluster.token);
  await expect(region(page, "Nodes")).toBeVisible();
});
