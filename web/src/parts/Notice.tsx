// What a view says in place of its content: that it is coming, empty or failed, and what to do next.

import type { UseQueryResult } from "@tanstack/react-query";
import type { ReactNode } from "react";
import { type Failure, failureOf } from "../api/client";
import { capitalized } from "../words";

type Props = {
  title: string;
  tone?: "warning" | "error";
  actions?: ReactNode;
  children: ReactNode;
};

export function Notice({ title, tone, actions, children }: Props) {
  return (
    <div className={`notice ${tone ?? ""}`} role={tone ? "alert" : "status"}>
      <h3>{title}</h3>
      <p>{children}</p>
      {actions && <div className="row">{actions}</div>}
    </div>
  );
}

const NARROW = "Select fewer bytes or a shorter time, or choose a stricter policy.";
const OPERATOR = "Try again, and if it recurs send this link to whoever runs the cluster.";
const ADVICE: Partial<Record<Failure["code"], [title: string, next: string]>> = {
  busy: ["There is no room just now", "Nothing was started. Wait, or cancel a query of yours."],
  unavailable: [
    "This server cannot answer now",
    "Saved queries carry on, and the same link works on any other node.",
  ],
  over_budget: ["The query needs too much memory", NARROW],
  cancelled: ["The query was cancelled", "Asking again reuses what it had replayed."],
  bad_recording: ["The recording is damaged", "`contrail replay` checks it. Upload it again."],
  answer_lost: ["The answer is lost", "Ask again, on a fresh copy of the recording if need be."],
  unknown_query: ["There is no such query", "Old queries are forgotten. Ask it again."],
  unknown_recording: ["There is no such recording", "It may have been deleted."],
  length_expired: [
    "This part of the run has expired",
    "Its events are gone. `contrail results` still reads an answer's rows.",
  ],
  unknown_watch: ["There is no such watch", "It may have been deleted."],
  unknown_event: ["There is no such event", "Choose one from the list."],
  forbidden: ["That is not allowed", "Ask its owner, or an administrator."],
  invalid_query: ["The query is not valid", "Correct it, and ask again."],
  malformed_request: ["That was not understood", "Check the fields, or the link."],
};

export function Problem({ thrown, actions }: { thrown: unknown; actions?: ReactNode }) {
  const { code, message } = failureOf(thrown);
  const [title, next] = ADVICE[code] ?? ["Something went wrong on the server", OPERATOR];
  const tone = code === "busy" || code === "cancelled" ? "warning" : "error";
  return (
    <Notice title={title} tone={tone} actions={actions}>
      {capitalized(message)}. {next}
    </Notice>
  );
}

export type Request = Pick<UseQueryResult, "error" | "failureReason" | "isPending"> & {
  refetch: () => unknown;
};

/** Stands in for a request's data while there is none, and says if it has gone stale. */
export function Awaiting({ request, doing }: { request: Request; doing: string }) {
  if (request.error) {
    const retry = (
      <button type="button" onClick={() => request.refetch()}>
        Try again
      </button>
    );
    return <Problem thrown={request.error} actions={retry} />;
  }
  const reason = request.failureReason && failureOf(request.failureReason).message;
  if (!request.isPending) {
    return reason ? <Working>This may be out of date: {reason}. Trying again</Working> : null;
  }
  return <Working>{reason ? `${capitalized(reason)}. Trying again` : doing}</Working>;
}

export const Working = ({ children }: { children: ReactNode }) => (
  <p className="working" role="status">
    {children}…
  </p>
);
