import { useMutation } from "@tanstack/react-query";
import { useState } from "react";
import type { QueryStatus } from "../api/client";
import { Notice, Problem, Working } from "../parts/Notice";
import { csv, parquet, TooLarge, tableOf } from "./table";

const FORMATS = { csv: ["CSV", csv], parquet: ["Parquet", parquet] } as const;
type Format = keyof typeof FORMATS;

/** Long enough for the browser to have begun saving. */
const LINK_MILLISECONDS = 60_000;

export function saveFile(file: Blob, name: string) {
  const href = URL.createObjectURL(file);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), LINK_MILLISECONDS);
}

export function Download({ status }: { status: QueryStatus }) {
  const [withEvents, setWithEvents] = useState(true);
  const save = useMutation({
    retry: false,
    async mutationFn(format: Format) {
      const file = FORMATS[format][1](await tableOf(status, withEvents));
      saveFile(file, `answer-${status.id.slice(0, 8)}.${format}`);
    },
  });
  return (
    <>
      <div className="row">
        {(["csv", "parquet"] as const).map((format) => (
          <button
            key={format}
            type="button"
            disabled={save.isPending}
            onClick={() => save.mutate(format)}
          >
            {FORMATS[format][0]}
          </button>
        ))}
        <label>
          <input type="checkbox" checked={withEvents} onChange={() => setWithEvents(!withEvents)} />{" "}
          with each event's time, channel and text
        </label>
        {save.isPending && <Working>Making the table</Working>}
      </div>
      {save.error instanceof TooLarge ? (
        <Notice title="The table is too large for a browser" tone="warning">
          The command line has no limit: contrail results {status.id} --format {save.variables}{" "}
          --out FILE{withEvents && " --with-events"}
        </Notice>
      ) : (
        save.error && <Problem thrown={save.error} />
      )}
    </>
  );
}
