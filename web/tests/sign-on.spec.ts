// Signing on against a real OpenID Connect provider, from the page and from the command line.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { type Browser, expect, type Page } from "@playwright/test";
import Provider from "oidc-provider";
import { test as base, button, firstReply, PROGRAM, run, START_SLOT } from "./harness";

const GROUPS: Record<string, string[]> = {
  ann: ["staff", "routing"],
  bob: ["staff"],
  leaver: ["staff"],
  visitor: [],
};
const DISABLED = new Set<string>();
let refreshes = 0;

type Company = {
  url: string;
  administer: (...words: string[]) => Promise<string>;
  /** A `client.toml` with no token, as a company would hand to everybody. */
  blankSettings: string;
};

const test = base.extend<object, { company: Company }>({
  company: [
    async ({ folder }, use) => {
      const server = createServer().listen(0, "127.0.0.1");
      await once(server, "listening");
      const issuer = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
      const [home, plan] = [join(folder, "company"), join(folder, "company.toml")];
      const operate = (...words: string[]) => run(PROGRAM, "cluster", ...words, "--dir", home);
      try {
        const up = ["cluster", "up", "--nodes", "1", "--cores-per-node", "2", "--dir", home];
        await run("flock", "--close", START_SLOT, PROGRAM, ...up);
        await writeFile(
          plan,
          `${await readFile(join(home, "cluster.toml"), "utf8")}
          [access.sign_on]
          issuer = "${issuer}"
          client_id = "contrail"
          client_secret = "a secret"
          scope = "openid email groups"
          required_group = "staff"
          recheck_seconds = 2
          authorization_parameters = { prompt = "consent" }`,
        );
        await operate("init", plan);
        const { processes } = JSON.parse(await operate("status", "--json"));
        process.kill(processes.at(-1).pid, "SIGKILL");
        await operate("start", "node-0");
        await operate("status", "--wait");

        const file = join(home, "client.toml");
        const settings = await readFile(file, "utf8");
        const url = `${/https:[^"]+/.exec(settings)}`;
        const identities = provider(issuer, url);
        identities.on("refresh_token.consumed", () => refreshes++);
        server.on("request", identities.callback());
        await use({
          url,
          administer: (...words) => run(PROGRAM, ...words, "--cluster", file),
          blankSettings: settings.replace(/^token = .*$/m, ""),
        });
      } finally {
        server.close();
        await operate("down");
      }
    },
    { scope: "worker", timeout: 600_000 },
  ],
});

const provider = (issuer: string, nodeUrl: string) =>
  new Provider(issuer, {
    clients: [
      {
        client_id: "contrail",
        client_secret: "a secret",
        token_endpoint_auth_method: "client_secret_post",
        redirect_uris: [`${nodeUrl}/`],
        grant_types: [
          "authorization_code",
          "refresh_token",
          "urn:ietf:params:oauth:grant-type:device_code",
        ],
      },
    ],
    rotateRefreshToken: true,
    pkce: { required: () => true },
    features: { deviceFlow: { enabled: true } },
    claims: { email: ["email", "email_verified"], groups: ["groups"] },
    findAccount: (_, sub) => (DISABLED.has(sub) ? undefined : account(sub)),
  });

const account = (sub: string) => ({
  accountId: sub,
  claims: () => ({ sub, email: `${sub}@example.com`, email_verified: true, groups: GROUPS[sub] }),
});

/** A browser of its own. The provider's pages ask for a font from elsewhere, which is not fetched. */
async function newUser(browser: Browser): Promise<Page> {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.route(
    (url) => !url.hostname.startsWith("127."),
    (route) => route.abort(),
  );
  return page;
}

async function logInAtProvider(page: Page, name: string) {
  await page.locator("[name=login]").fill(name);
  await page.locator("[name=password]").fill("any");
  await button(page, "Sign-in").click();
  await button(page, "Continue").click();
}

async function followLink(browser: Browser, link: string, name: string): Promise<Page> {
  const page = await newUser(browser);
  await page.goto(link);
  await button(page, "Sign in with your company account").click();
  await logInAtProvider(page, name);
  return page;
}

test("a link opens after signing on, and only for the recording's readers", async ({
  browser,
  company,
  echo,
}) => {
  const id = await company.administer("upload", echo);
  await company.administer("recordings", "share", id, "group:routing");
  const link = `${company.url}/#/recordings/${id}`;

  const ann = await followLink(browser, link, "ann");
  await expect(button(ann, "output 1")).toBeVisible();
  expect(ann.url()).toBe(link);
  const bob = await followLink(browser, link, "bob");
  await expect(bob.getByText("is not among the readers")).toBeVisible();
  const visitor = await followLink(browser, link, "visitor");
  await expect(visitor.getByRole("alert")).toContainText("not in the group staff");

  await visitor.goto(`${company.url}/?code=of-a-stranger&state=forged`);
  await expect(visitor.getByRole("alert")).toContainText("did not ask to sign in");

  await button(ann, "Sign out").click();
  await expect(button(ann, "Sign in with your company account")).toBeVisible();
  expect(await company.administer("token", "list")).toMatch(/revoked .* ann@example.com/);
  const pending = { status: 503, json: { code: "unavailable", message: "it is pending" } };
  await bob.route("**/v1/session", (route) => route.fulfill(pending));
  await button(bob, "Sign out").click();
  await expect(bob.getByRole("alert")).toContainText("has not yet confirmed its end");
  await bob.unroute("**/v1/session");
  await expect(bob.getByRole("alert")).toBeHidden();
  expect(await company.administer("token", "list")).toMatch(/revoked .* bob@example.com/);
  const log = await company.administer("audit", "--recording", id);
  expect(log).toMatch(/ann@example.com {2}200 {2}GET \/v1\/recordings\/\w+\/events/);
  expect(log).toMatch(/bob@example.com {2}403/);
});

test("a sign-on whose reply is lost is repeated", async ({ browser, company }) => {
  const page = await newUser(browser);
  await page.goto(company.url);
  await button(page, "Sign in with your company account").click();
  await page.locator("[name=login]").waitFor();
  let posts = 0;
  await page.route("**/v1/sign-on", async (route) => {
    if (route.request().method() !== "POST" || posts++ > 0) return route.continue();
    await route.fetch({ timeout: 0 });
    await route.abort();
  });
  await logInAtProvider(page, "bob");
  await expect(button(page, "Sign out")).toBeVisible();
  expect(posts).toBeGreaterThan(1);
});

test("a session is renewed until the provider disables its user", async ({ browser, company }) => {
  const page = await newUser(browser);
  await page.goto(company.url);
  await button(page, "Sign in with your company account").click();
  const call = page.waitForRequest((request) =>
    /^Bearer \w{64}$/.test(`${request.headers().authorization}`),
  );
  await logInAtProvider(page, "leaver");
  const headers = { authorization: `${(await call).headers().authorization}` };
  const ask = () => firstReply(() => page.request.get(`${company.url}/v1/session`, { headers }));
  const before = refreshes;
  while (refreshes < before + 3) expect((await ask()).status()).toBe(200);

  DISABLED.add("leaver");
  await page.waitForTimeout(2100);
  const refusal = await ask();
  expect(refusal.status()).toBe(401);
  expect(await refusal.text()).toContain("provider has ended this session");
});

test("the command line signs on by a device code", async ({ browser, company, folder, echo }) => {
  const id = await company.administer("upload", echo);
  await company.administer("recordings", "share", id, "user:bob@example.com");
  const file = join(folder, "bob.toml");
  await writeFile(file, company.blankSettings);
  const asBob = (...words: string[]) => run(PROGRAM, ...words, "--cluster", file);
  await expect(asBob("recordings")).rejects.toThrow("contrail login");
  await expect(company.administer("login")).rejects.toThrow("issued to administrator");

  const login = spawn(PROGRAM, ["login", "--cluster", file]);
  const exit = once(login, "exit");
  const { value: advice } = await createInterface(login.stderr)[Symbol.asyncIterator]().next();
  const page = await newUser(browser);
  await page.goto(`${/http\S+/.exec(advice)}`);
  await button(page, "Continue").click();
  await logInAtProvider(page, "bob");
  expect(await exit).toEqual([0, null]);
  expect(await asBob("recordings")).toContain(id.slice(0, 12));

  const signedOn = await readFile(file);
  await asBob("logout");
  await writeFile(file, signedOn);
  await expect(asBob("recordings")).rejects.toThrow("revoked");
});
