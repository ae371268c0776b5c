// The user's token. It is kept for this origin alone, so that a link opens in a new tab without
// asking again, and it is never part of a link that the page makes.

import { useSyncExternalStore } from "react";

const KEY = "contrail-token";
const REFUSAL_KEY = "contrail-refusal";

export const token = () => localStorage.getItem(KEY);

export function setToken(secret: string | null, reason?: string) {
  if (reason) localStorage.setItem(REFUSAL_KEY, reason);
  else localStorage.removeItem(REFUSAL_KEY);
  if (secret === null) localStorage.removeItem(KEY);
  else localStorage.setItem(KEY, secret);
  // The browser tells only the other tabs.
  window.dispatchEvent(new Event("storage"));
}

function subscribe(notify: () => void) {
  window.addEventListener("storage", notify);
  return () => window.removeEventListener("storage", notify);
}

export const useToken = () => useSyncExternalStore(subscribe, token);

/** What the server said of the token that the page had, if it refused that or has yet to end it. */
export const useTokenRefusal = () =>
  useSyncExternalStore(subscribe, () => localStorage.getItem(REFUSAL_KEY));
