// Signing on with the company's provider: OpenID Connect's authorization code flow, with PKCE.
// The browser only carries the code. A node redeems it, so the page itself calls no other origin.

import { QueryClient } from "@tanstack/react-query";
import { api, body, type Failure, retryPolicy, type Schemas } from "./client";
import { setToken } from "./token";

const KEY = "contrail-sign-on";

/** What a tab remembers while it is away at the provider. */
type Attempt = { state: string; verifier: string; fragment: string };

const redirectUri = () => `${location.origin}/`;

const base64Url = (bytes: Uint8Array) =>
  btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");

const randomText = () => base64Url(crypto.getRandomValues(new Uint8Array(32)));

export async function beginSignOn(provider: Schemas["SignOnProvider"]) {
  const attempt: Attempt = { state: randomText(), verifier: randomText(), fragment: location.hash };
  sessionStorage.setItem(KEY, JSON.stringify(attempt));
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier));
  const target = new URL(provider.authorization_endpoint);
  for (const [name, value] of Object.entries({
    response_type: "code",
    client_id: provider.client_id,
    scope: provider.scope,
    redirect_uri: redirectUri(),
    state: attempt.state,
    code_challenge: base64Url(new Uint8Array(digest)),
    code_challenge_method: "S256",
  })) {
    target.searchParams.set(name, value);
  }
  location.assign(target);
}

async function finishSignOn(): Promise<null> {
  const reply = new URLSearchParams(location.search);
  if (!reply.has("state")) return null;
  const attempt: Attempt | null = JSON.parse(sessionStorage.getItem(KEY) ?? "null");
  sessionStorage.removeItem(KEY);
  // The code leaves the address, and the link that the user first opened comes back.
  history.replaceState(null, "", `/${attempt?.fragment ?? ""}`);
  const refusal = (message: string): Failure => ({ code: "unauthenticated", message });
  // Otherwise a stranger's link could sign the user on as that stranger.
  if (attempt?.state !== reply.get("state")) throw refusal("this tab did not ask to sign in");
  const code = reply.get("code");
  if (!code) throw refusal(`the provider says: ${reply.get("error_description") ?? "no"}`);
  const grant = { code, code_verifier: attempt.verifier, redirect_uri: redirectUri() };
  const params = { header: { "Idempotency-Key": randomText() } };
  const outcome = await new QueryClient().fetchQuery({
    queryKey: [KEY],
    queryFn: () => body(api.POST("/v1/sign-on", { params, body: { authorization_code: grant } })),
    ...retryPolicy,
  });
  window.dispatchEvent(new Event("hashchange"));
  if ("issued" in outcome) setToken(outcome.issued.secret);
  return null;
}

/** Settles at once unless the provider has just sent the browser here. */
export const returnFromProvider = finishSignOn();
// A user who has a token already is never shown the form that would report a failure.
returnFromProvider.catch(() => {});
