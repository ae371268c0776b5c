// Signing out. The browser forgets the token after the first try, even if no node can be told.

import { api, failureOf, isPassing, retryPolicy } from "./client";
import { setToken, token } from "./token";

const UNCONFIRMED =
  "this browser has forgotten the session, but the cluster has not yet confirmed its end. " +
  "Leave this tab open until this notice goes, or have an administrator revoke the session";

export async function signOut() {
  const headers = { Authorization: `Bearer ${token()}` };
  for (let failures = 0; ; failures++) {
    const { error } = await api
      .DELETE("/v1/session", { headers })
      .catch((thrown: unknown) => ({ error: failureOf(thrown) }));
    const isSettled = error === undefined || !isPassing(error);
    // Somebody may have signed in since the first try.
    if (failures === 0 || !token()) setToken(null, isSettled ? undefined : UNCONFIRMED);
    if (isSettled) return;
    await new Promise((resume) => setTimeout(resume, retryPolicy.retryDelay(failures, error)));
  }
}
