// How the scheduler treats a query.

import { useMutation } from "@tanstack/react-query";
import { api, body, type QueryStatus } from "../api/client";
import { Problem } from "../parts/Notice";
import { counted, size } from "../words";
import { saveFile } from "./Download";

export function Details({ status: { id, state, progress } }: { status: QueryStatus }) {
  // A plain link would not carry the token.
  const trace = useMutation({
    async mutationFn() {
      const request = { params: { path: { id } }, parseAs: "blob" } as const;
      const file = await body(api.GET("/v1/queries/{id}/trace", request));
      saveFile(file, `trace-${id}.json`);
    },
  });
  const held = state === "running" && progress?.held;
  const facts = [
    progress?.class ? `Class ${progress.class}` : "No class",
    held
      ? `holds ${counted(held.tasks, "task")}, ${size(held.memory_bytes)} of memory and ${size(held.disk_bytes)} of disk`
      : state !== "running" && "holds nothing any more",
  ];
  return (
    <>
      <section className="row" aria-label="Details">
        <span>{facts.filter(Boolean).join(" · ")}</span>
        <button type="button" disabled={trace.isPending} onClick={() => trace.mutate()}>
          Download the trace
        </button>
        <span className="dim">It has every task, and opens in Perfetto.</span>
      </section>
      {trace.error && <Problem thrown={trace.error} />}
    </>
  );
}
