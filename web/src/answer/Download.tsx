import { useMutation } from "@tanstack/react-query";
import { useEffect, useRef, useState } from "react";
import { IS_LOCAL, type QueryStatus } from "../api/client";
import { useIsGone } from "../api/recordings";
import { Notice, Problem, Working } from "../parts/Notice";
import { csv, parquet, TooLarge, tableOf } from "./table";

const FORMATS = {
  csv: { label: "CSV", write: csv, ending: ".csv" },
  parquet: { label: "Parquet", write: parquet, ending: ".parquet" },
};
type Format = keyof typeof FORMATS;

/** Long enough for the browser to have begun saving. */
const LINK_MILLISECONDS = 60_000;

export function saveFile(file: Blob, name: string) {
  const href = URL.createObjectURL(file);
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), LINK_MILLISECONDS);
}

export function Download({ status }: { status: QueryStatus }) {
  const [wantsEvents, setWithEvents] = useState(true);
  const hasEvents = !useIsGone(status.recording);
  const withEvents = wantsEvents && hasEvents;
  const [percent, onProgress] = useState(0);
  const making = useRef<AbortController>(undefined);
  useEffect(() => () => making.current?.abort(), []);
  const save = useMutation({
    retry: false,
    async mutationFn(format: Format) {
      making.current = new AbortController();
      const { signal } = making.current;
      onProgress(0);
      const table = await tableOf(status, withEvents, { signal, onProgress });
      const { write, ending } = FORMATS[format];
      saveFile(write(table), `answer-${status.id}${withEvents ? "-events" : ""}${ending}`);
    },
  });
  const stop = () => {
    making.current?.abort();
    save.reset();
  };
  return (
    <>
      <div className="row">
        {(Object.keys(FORMATS) as Format[]).map((format) => (
          <button
            key={format}
            type="button"
            disabled={save.isPending}
            onClick={() => save.mutate(format)}
          >
            {FORMATS[format].label}
          </button>
        ))}
        <label>
          <input
            type="checkbox"
            disabled={!hasEvents}
            checked={withEvents}
            onChange={() => setWithEvents(!withEvents)}
          />{" "}
          with each event's time, channel and text
        </label>
        {save.isPending && (
          <>
            <Working>Making the table, {percent}%</Working>
            <button type="button" onClick={stop}>
              Stop
            </button>
          </>
        )}
      </div>
      {save.error instanceof TooLarge ? (
        <ByCommand
          status={status}
          options={`--format ${save.variables} --out FILE${withEvents ? " --with-events" : ""}`}
        />
      ) : (
        save.error && <Problem thrown={save.error} />
      )}
    </>
  );
}

/** Only a cluster keeps queries for the command line to read. On one machine it asks afresh. */
function ByCommand({ status, options }: { status: QueryStatus; options: string }) {
  const queryFile = `query-${status.id}.json`;
  const command = IS_LOCAL ? `query FOLDER --spec ${queryFile}` : `results ${status.id}`;
  const saveQuery = IS_LOCAL && (
    <button
      type="button"
      onClick={() => saveFile(new Blob([JSON.stringify(status.query)]), queryFile)}
    >
      Save the query
    </button>
  );
  return (
    <Notice title="The table is too large for a browser" tone="warning" actions={saveQuery}>
      The command line has no limit:{" "}
      <code>
        contrail {command} {options}
      </code>
    </Notice>
  );
}
