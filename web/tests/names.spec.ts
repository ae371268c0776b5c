// HTTP takes a recording's name for its ID, and a time as people write it.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { expect } from "@playwright/test";
import {
  button,
  firstReply,
  message,
  PROGRAM,
  recordEcho,
  region,
  search,
  signIn,
  test,
} from "./harness";

test("names and ISO times work over HTTP, for those who may read", async ({
  page,
  cluster,
  folder,
}) => {
  const name = "till 7/ä";
  const id = await cluster.contrail("upload", await recordEcho(folder, 30), "--name", name);
  const headers = { authorization: `Bearer ${cluster.token}` };
  const send = async (route: string, data?: object) => {
    const method = data ? "POST" : "GET";
    const url = `${cluster.urls[0]}/v1/${route}`;
    return (await firstReply(() => page.request.fetch(url, { method, headers, data }))).json();
  };
  const named = `recordings/${encodeURIComponent(name)}`;
  for (const route of [named, `${named}@06:00`, `recordings/${id.slice(0, 12)}`]) {
    expect(await send(route)).toMatchObject({ id });
  }
  expect(await send(`${named}/events/input/5`)).toMatchObject({ number: "5" });
  const second = "2026-03-02T06:00:01Z";
  expect((await send(`${named}/events?side=input&from=${second}&to=06:00:01`)).events).toHaveLength(
    10,
  );
  const listed = async (times: string) =>
    (await send(`recordings?of=${encodeURIComponent(name)}&${times}`)).recordings;
  expect(await listed(`from=${second}&to=2026-03-02`)).toHaveLength(1);
  expect(await listed("from=2026-03-03")).toHaveLength(0);
  const question = { recording: name, query: { sinks: [{ time: [second, second] }] } };
  expect(await send("queries", question)).toMatchObject({
    recording: id,
    query: { sinks: [{ time: ["1772431201000000000", "1772431201999999999"] }] },
  });

  await page.goto(`${cluster.urls[0]}/#/${named}`);
  await signIn(page, cluster.token);
  await expect(region(page, "Events")).toContainText("parcel P0 ");

  await cluster.contrail("recordings", "share", name, "user:somebody-else");
  expect(await send(`${named}/events`)).toMatchObject({ code: "unknown_recording" });
  expect(await send("queries", question)).toMatchObject({ code: "unknown_recording" });
});

test("a row opens its own run, though another has the same ID", async ({
  page,
  cluster,
  folder,
}) => {
  const [names, recording] = [["monday", "tuesday"], await recordEcho(folder, 31)];
  for (const name of names) await cluster.contrail("upload", recording, "--name", name);
  await page.goto(`${cluster.urls[0]}/#/recordings`);
  await signIn(page, cluster.token);
  for (const name of names) {
    await page.getByRole("link", { name, exact: true }).click();
    await expect(page.getByRole("heading", { level: 1 })).toHaveText(name);
    await page.goBack();
  }
  for (const name of names) await cluster.contrail("recordings", "delete", name);
});

test("a growing run that is open stays itself when a later one takes its name", async ({
  page,
  cluster,
  echo,
  folder,
}) => {
  const listed = () => cluster.contrail("recordings");
  const start = (text: string) => {
    const options = ["--traffic", "-", "--upload", "restarted", "--spool", join(folder, "spool")];
    const recorder = spawn(PROGRAM, [
      "record",
      `${echo}.elf`,
      ...options,
      "--cluster",
      cluster.settings,
    ]);
    recorder.stdin.write(Buffer.concat([Buffer.from("TRAFFIC1"), message(0, 1, text)]));
    return recorder;
  };
  const recorders = [start("order of the first")];
  try {
    await expect.poll(listed).toContain("restarted");
    await page.goto(`${cluster.urls[0]}/#/recordings/restarted`);
    await signIn(page, cluster.token);
    await expect(region(page, "Events")).toContainText("order of the first");
    recorders.push(start("order of the second"));
    await expect.poll(listed).toContain("restarted~");
    await search(page, { text: "order" });
    await expect(page).toHaveURL(/text=order/);
    await expect(page.getByRole("heading", { level: 1 })).toContainText("restarted~");
    await expect(region(page, "Events")).toContainText("order of the first");
    await page.reload();
    await expect(region(page, "Events")).toContainText("order of the first");

    const [oldRun, byName] = [page.url(), `${cluster.urls[0]}/#/recordings/restarted`];
    await page.getByRole("link", { name: "Open restarted" }).click();
    await expect(region(page, "Events")).toContainText("order of the second");
    await expect(page.getByText("A later run has taken")).toBeHidden();
    await page.goto(oldRun);
    await expect(region(page, "Events")).toContainText("order of the first");
    await page.goto(byName);
    await expect(region(page, "Events")).toContainText("order of the second");
    recorders.push(start("order of the third"));
    await expect.poll(async () => (await listed()).match(/restarted~/g)).toHaveLength(2);
    await page.goto(byName);
    await expect(region(page, "Events")).toContainText("order of the third");
  } finally {
    const exits = recorders.map((recorder) => once(recorder, "exit"));
    for (const recorder of recorders) recorder.stdin.end();
    await Promise.all(exits);
  }
});

test("a search that is repeated finds what has arrived since", async ({
  page,
  cluster,
  folder,
}) => {
  const upload = async (parcels: number) =>
    cluster.contrail("upload", await recordEcho(folder, parcels), "--name", `depot-${parcels}`);
  await upload(5);
  await page.goto(`${cluster.urls[0]}/#/search`);
  await signIn(page, cluster.token);
  await search(page, { text: "parcel P7 ", names: "depot-*" });
  await expect(region(page, "Coverage")).toContainText("0 events in all of 1 recording");
  await upload(8);
  await button(page, "Search").click();
  await expect(region(page, "Coverage")).toContainText("2 events in all of 2 recordings");

  await search(page, { text: "parcel P0 " });
  await expect(region(page, "Coverage")).toContainText("4 events in all of 2 recordings");
  await upload(9);
  await search(page, { text: "parcel P7 " });
  await expect(region(page, "Coverage")).toContainText("4 events in all of 3 recordings");
});

test("a run says that a later one of its name and owner has saved nothing", async ({
  page,
  cluster,
  folder,
}) => {
  const beginRun = (token: string) => {
    const url = `${cluster.urls[0]}/v1/uploads?started_unix_milliseconds=${Date.now()}`;
    const headers = { authorization: `Bearer ${token}` };
    return firstReply(() => page.request.post(url, { headers, data: { name: "restarted" } }));
  };
  await cluster.contrail("upload", await recordEcho(folder, 7), "--name", "restarted");
  await page.goto(`${cluster.urls[0]}/#/recordings/restarted`);
  await signIn(page, cluster.token);
  await expect(region(page, "Events")).toContainText("parcel P0 ");
  const note = page.getByText("A later run of this name has begun");
  await expect(note).toBeHidden();

  // Another user's run can never take the name.
  await expect(await beginRun(cluster.token)).toBeOK();
  await search(page, { text: "VENOM" });
  await expect(region(page, "Events")).toContainText("No event fits");
  await expect(note).toBeHidden();
  await cluster.contrail("recordings", "dismiss", "restarted");

  const ownersToken = await cluster.contrail("token", "issue", "administrator");
  await expect(await beginRun(ownersToken)).toBeOK();
  await search(page, { text: "POISON" });
  await expect(note).toBeVisible();
  await cluster.contrail("recordings", "dismiss", "restarted");
});
