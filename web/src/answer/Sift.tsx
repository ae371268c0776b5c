// One side of a whole answer as a list, which can be searched, sorted and grouped.

import { useQuery } from "@tanstack/react-query";
import { amended, useAddress, whole } from "../address";
import { api, body, type QueryStatus, type Side } from "../api/client";
import { questionOf } from "../api/question";
import type { operations } from "../api/schema";
import { Shown } from "../bytes/Shown";
import { Awaiting } from "../parts/Notice";
import { UnknownPeers } from "../parts/UnknownPeers";
import { counted, digits, span } from "../words";
import { Groups } from "./Groups";
import { SiftForm, siftingIn } from "./SiftForm";

type Sifting = operations["answer_events"]["parameters"]["query"];

export function useAnswerEvents(id: string, query: Sifting) {
  const params = { path: { id }, query };
  return useQuery({
    queryKey: ["answer-events", params],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}/events", { params, signal })),
  });
}

export function Sift({ status, side }: { status: QueryStatus; side: Side }) {
  const { settings } = useAddress();
  const { ungrouped, grouping } = siftingIn(settings);
  const { group } = grouping;
  const [within, after] = [group && settings.within, whole(settings.after)];
  const after_in = after && settings.after_in;
  // All the groups come with the first page, and need not come again with the others.
  const firstPage = { side, ...ungrouped, ...grouping };
  const groups = useAnswerEvents(status.id, firstPage);
  const request = useAnswerEvents(
    status.id,
    within || after
      ? {
          side,
          ...ungrouped,
          ...(within && grouping),
          within,
          after,
          after_in,
        }
      : firstPage,
  );
  const found = request.data;
  const skipped = Number(found?.skipped);
  const reached = skipped + (found?.listed.length ?? 0);
  const last = reached < Number(found?.matching) && found?.listed.at(-1);
  const next = last && amended({ after: last.number, after_in: last.recording ?? "" });
  return (
    <>
      <SiftForm side={side} />
      {(found ?? groups.data)?.nearly_all && <NearlyAll status={status} side={side} />}
      <UnknownPeers pages={found && [found]} />
      <div className="sides">
        {!found && (
          <div className="panel column">
            <Awaiting request={request} doing="Reading the answer" />
          </div>
        )}
        {found && (
          <section className="panel column" aria-label={`${side}s`}>
            <div className="column-head row">
              <h2 className="grows">
                {found.matching !== found.events && `${digits(found.matching)} of `}
                {counted(found.events, side)}
                {within && `, in the group ${within}`}
                {found.cut_short && ", in the part of the answer that could be read"}
              </h2>
              {within && <a href={amended({ within: "", after: "" })}>All groups</a>}
              {(after || next) && reached > skipped && (
                <span className="dim">{span(digits(skipped + 1), digits(reached))} shown</span>
              )}
              {after && <a href={amended({ after: "" })}>First</a>}
              {next && <a href={next}>Next {side}s</a>}
            </div>
            <div className="scrolls" key={`${within}/${after}`}>
              {found.listed.map((event) => (
                <Shown
                  key={`${event.recording}/${event.number}`}
                  recording={event.recording ?? status.recording}
                  event={event}
                />
              ))}
              {next && (
                <p className="end">
                  <a href={next}>{counted(Number(found.matching) - reached, `more ${side}`)}</a>
                </p>
              )}
            </div>
          </section>
        )}
        {group && groups.data && (
          <Groups
            groups={groups.data.groups}
            grouping={group}
            side={side}
            chosen={within}
            key={group}
          />
        )}
      </div>
    </>
  );
}

export const NearlyAll = ({ status, side }: { status: QueryStatus; side: Side }) => (
  <p role="note">
    <strong>This is nearly every {side} that could have taken part, so it says little.</strong>{" "}
    {questionOf(status).policy === "index"
      ? "Under index, whatever moved a pointer counts, even by allocating. Ask again under table."
      : "A running total or a hash does that, and so does asking about many events at once."}
  </p>
);
