// Leaves a node that has frozen or is slow, when the page's address is a load balancer's.
//
// The page may talk only to its own address. But a browser keeps requests with credentials and
// those without on separate connections, which a balancer leads to different nodes. So a request
// that has waited for a moment races a health check on its own connection against one on the other.
// It is repeated only if its node loses, so a node that is merely busy gets no request twice.

const WAIT_BEFORE_RACE_MILLISECONDS = 200;
/** It doubles each time a request moves. */
const FIRST_HEAD_START_MILLISECONDS = 200;
const MOVES_MAX = 4;
/** Both connections may lead to one node. A browser drops a dead one only if requests keep coming. */
const CHECK_MILLISECONDS = 5000;

type Lane = "same-origin" | "omit";

let current: Lane = "same-origin";

const otherThan = (lane: Lane): Lane => (lane === "omit" ? "same-origin" : "omit");

const sleep = (milliseconds: number) => new Promise((wake) => setTimeout(wake, milliseconds));

export async function hedgedFetch(request: Request): Promise<Response> {
  // A provider that gets one code from two nodes at once may take it for stolen.
  if (new URL(request.url).pathname === "/v1/sign-on") return fetch(request);
  for (let moves = 0; ; moves++) {
    const [lane, leave, answered] = [current, new AbortController(), new AbortController()];
    const signal = AbortSignal.any([request.signal, leave.signal]);
    const reply = fetch(request.clone(), { credentials: lane, signal });
    if (moves === MOVES_MAX) return reply;
    const headStart = FIRST_HEAD_START_MILLISECONDS * 2 ** moves;
    try {
      const response = await Promise.race([
        reply,
        untilOvertaken(lane, headStart, answered.signal),
      ]);
      if (response) return response;
    } finally {
      answered.abort();
    }
    leave.abort();
    current = otherThan(lane);
  }
}

async function untilOvertaken(lane: Lane, headStart: number, answered: AbortSignal) {
  const isReady = (credentials: Lane) => {
    const signal = AbortSignal.any([answered, AbortSignal.timeout(CHECK_MILLISECONDS)]);
    return fetch("/readyz", { credentials, cache: "no-store", signal }).then(
      ({ ok }) => ok,
      () => false,
    );
  };
  for (;;) {
    await sleep(WAIT_BEFORE_RACE_MILLISECONDS);
    if (answered.aborted) return;
    const own = isReady(lane);
    if (await Promise.race([own, sleep(headStart)])) continue;
    const rival = isReady(otherThan(lane));
    if (await Promise.race([rival, own.then((hasWon) => !hasWon && rival)])) return;
  }
}
