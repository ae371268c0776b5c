// Each question of docs/users/questions.md that the page can ask gets the answer that the command
// line gives. `same_answers.rs` compares the command line's own ways with each other.

import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { expect, type Locator, type Page } from "@playwright/test";
import type { Schemas } from "../src/api/client";
import {
  test as base,
  button,
  byte,
  message,
  PROGRAM,
  record,
  region,
  run,
  search,
  serve,
} from "./harness";

/** The day of `same_answers.rs`: each message's channel and text. The last one crashes the shop. */
const DAY: [number, string][] = [
  [1, "A1 250"],
  [1, "A2 700"],
  [7, "T0 "],
  [8, "A3 40"],
  [1, "L0 500"],
  [8, "V1 1"],
  [8, "T0 "],
  [9, "F2 "],
  [1, "N0 12"],
  [1, "C0 "],
];

/** It answers each request only when the next has come, and sends a dot meanwhile. */
const LAGGARD = `#include <contrail.h>
int main(void) {
    static char in[1], verdict[1];
    for (int turn = 0; contrail_recv(in, 1).length; turn++) {
        if (turn % 2) contrail_send(verdict, 1, 7);
        else if (in[0] < '5') verdict[0] = 'y', contrail_send(".", 1, 7);
    }
}`;

type Served = { recording: string; link: string };
type Listed = { number: number; marked: [number, number][] };

const test = base.extend<object, { day: Served }>({
  day: [
    async ({ folder }, use) => {
      const messages = DAY.map(([channel, text], index) => message(index, channel, text));
      const source = "../crates/app/cli/tests/one_machine/shop.c";
      const recording = await record(join(folder, "day"), source, messages);
      await serve(recording, (link) => use({ recording, link }));
    },
    { scope: "worker", timeout: 600_000 },
  ],
});

/** What a command prints as JSON. The recording follows its first word. */
async function printed(recording: string, command: string) {
  const [name = "", ...options] = command.split(" ");
  return JSON.parse(await run(PROGRAM, name, recording, ...options, "--json"));
}

/** The events in one column, each with the offsets of its marked bytes. */
const cardsIn = (within: Locator) =>
  within.getByRole("article").evaluateAll((cards) =>
    cards.map((card) => ({
      event: card.getAttribute("aria-label"),
      marked: Array.from(card.querySelectorAll<HTMLElement>(".marked"), (cell) =>
        Number(cell.dataset.offset),
      ),
    })),
  );

const offsetsOf = (ranges: Listed["marked"]) =>
  ranges.flatMap(([first, last]) =>
    Array.from({ length: last - first + 1 }, (_, step) => first + step),
  );

async function expectListed(page: Page, side: "input" | "output", listed: Listed[]) {
  expect(listed).not.toEqual([]);
  const cards = listed.map(({ number, marked }) => ({
    event: `${side} ${number}`,
    marked: offsetsOf(marked),
  }));
  await expect.poll(() => cardsIn(region(page, `${side}s`))).toEqual(cards);
}

const eventsIn = async (within: Locator) => (await cardsIn(within)).map(({ event }) => event);

async function expectExchange(page: Page, decisions: Schemas["Decisions"]) {
  const { candidates, request, reply } = decisions;
  const events = [candidates?.first, candidates?.last, request, reply].filter((one) => !!one);
  const exchange = region(page, "Exchange");
  await expect(exchange).toContainText(`${decisions.decisions} decision`);
  await expect(exchange).toContainText(
    `From instruction ${Number(decisions.first_instruction).toLocaleString("en")} `,
  );
  expect(await eventsIn(exchange)).toEqual(events.map(({ side, number }) => `${side} ${number}`));
  if (candidates) await expect(exchange).toContainText(`any of ${candidates.count} inputs`);
}

const lineOf = ({ code, decisions }: Schemas["DecisionLine"]) =>
  `:${code.line}${code.text ?? ""}${decisions} decision`;

async function expectDecisions(page: Page, decisions: Schemas["Decisions"]) {
  expect(decisions.lines).not.toEqual([]);
  await expectExchange(page, decisions);
  const items = region(page, "Decisions").getByRole("listitem");
  await expect(items).toHaveCount(decisions.lines.length);
  for (const [place, line] of decisions.lines.entries()) {
    const item = items.nth(place);
    await expect(item).toContainText(lineOf(line));
    expect(await eventsIn(item)).toEqual(line.suspects.map(({ input }) => `input ${input.number}`));
    for (const { rank, input } of line.suspects) {
      await expect(item.getByLabel(`input ${input.number}`)).toContainText(`#${rank}, read`);
    }
  }
}

test.describe("in the shop", () => {
  test.beforeEach(({ page, day }) => page.goto(day.link));

  test("the events are the same", async ({ page, day }) => {
    const { events } = await printed(day.recording, "events --all");
    const names = events.map(({ side, number }: Schemas["Excerpt"]) => `${side} ${number}`);
    await expect(button(region(page, "Events"), /^(in|out)put \d+$/)).toHaveText(names);
  });

  test("a wrong value has the same sources", async ({ page, day }) => {
    await button(page, "output 1").click();
    await byte(region(page, "Event"), 1).hover();
    await page.mouse.down();
    await byte(region(page, "Event"), 3).hover();
    await page.mouse.up();
    await button(page, /Where did bytes 1.*3 come from/).click();
    const { inputs } = await printed(day.recording, "sources --output 1 --text 740");
    await expectListed(page, "input", inputs.listed);
  });

  test("an input has the same sinks", async ({ page, day }) => {
    await button(page, "input 1").click();
    await button(page, /What did this input touch/).click();
    const { outputs } = await printed(day.recording, "sinks --input 1");
    await expectListed(page, "output", outputs.listed);
  });

  test("a large answer is sifted alike", async ({ page, day }) => {
    const sifted = async (options: string) =>
      (await printed(day.recording, `sources --output 0- ${options}`)).inputs;
    await button(page, "Where did the outputs come from?").click();
    await expect(region(page, "output 1")).toBeVisible();
    const byEvent = page.url();
    await button(page, "byte").click();
    await expect(page).not.toHaveURL(byEvent);
    await button(page, "sift inputs").click();
    for (const order of ["latest", "bytes", "earliest"]) {
      await button(page, order).click();
      await expectListed(page, "input", (await sifted(`--sort ${order}`)).listed);
    }
    for (const grouping of ["word", "channel", "minute"]) {
      await button(page, grouping).click();
      const rows = (await sifted(`--group ${grouping}`)).groups.map(
        ({ name, events, first }: Schemas["EventGroup"]) =>
          `${events}${name}the first is input ${first}`,
      );
      await expect(region(page, "Groups").getByRole("row")).toHaveText(rows);
    }
    await search(page, { text: "40" });
    await expectListed(page, "input", (await sifted("--contains 40")).listed);
  });

  for (const output of [0, 1, 2]) {
    test(`output ${output} has the same decisions`, async ({ page, day }) => {
      await button(page, `output ${output}`).click();
      await button(page, "Why this reply?").click();
      await expectDecisions(page, await printed(day.recording, `why --output ${output}`));
    });
  }

  test("an input is compared at the same lines", async ({ page, day }) => {
    await button(page, "input 5").click();
    await button(page, "Where was it compared?").click();
    const compared = await printed(day.recording, "sinks --input 5 --compared");
    expect(compared.lines).not.toEqual([]);
    await expectExchange(page, compared);
    await expect(region(page, "Decisions").getByRole("listitem")).toContainText(
      compared.lines.map(lineOf),
    );
    await expect(region(page, "Decisions").getByRole("listitem")).toHaveCount(compared.line_count);
  });

  test("the crash has the same stack and sources", async ({ page, day }) => {
    const { reason, stack }: Schemas["Crash"] = (await printed(day.recording, "info")).crash;
    await expect(region(page, "Crash")).toContainText(reason);
    await expect(region(page, "Crash").locator(".name")).toHaveText(
      stack.map(({ code }) => code.function ?? "unknown code"),
    );
    await button(page, "Where did the bad value come from?").click();
    const { inputs } = await printed(day.recording, "sources --fault");
    await expectListed(page, "input", inputs.listed);
  });

  test("the crash has the same decisions", async ({ page, day }) => {
    await button(page, "Which decisions led there?").click();
    await expectDecisions(page, await printed(day.recording, "why --fault"));
  });

  test("a variable has the same sources at a time", async ({ page, day }) => {
    await search(page, { to: "06:00:00.450" });
    await page.getByLabel("Global variable").fill("shop.orders");
    await page.keyboard.press("Enter");
    const question = "sources --variable shop.orders --at 2026-03-02T06:00:00.450";
    await expectListed(page, "input", (await printed(day.recording, question)).inputs.listed);
  });
});

test("a reply that was put aside has the same decisions", async ({ page, folder }) => {
  const source = join(folder, "laggard.c");
  await writeFile(source, LAGGARD);
  const messages = ["3", "!"].map((text, index) => message(index, 7, text));
  const recording = await record(join(folder, "laggard"), source, messages);
  const decisions = await printed(recording, "why --output 1");
  expect(decisions.candidates.first.number).toBe("0");
  await serve(recording, async (link) => {
    await page.goto(link);
    await button(page, "output 1").click();
    await button(page, "Why this reply?").click();
    await expectDecisions(page, decisions);
  });
});
