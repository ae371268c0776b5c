// One side of a whole answer as a list, which can be searched, sorted and grouped.

import { keepPreviousData, useQuery } from "@tanstack/react-query";
import type { FormEvent } from "react";
import { adjust, useAddress } from "../address";
import { api, body, type QueryStatus, type Schemas, type Side } from "../api/client";
import { questionOf } from "../api/question";
import { Shown } from "../bytes/Shown";
import { Choice } from "../parts/Choice";
import { Awaiting } from "../parts/Notice";
import { encode } from "../recording/filter";
import { counted, digits } from "../words";

const ORDERS = ["earliest", "latest", "bytes"] as const;
const GROUPINGS = ["none", "word", "channel", "minute"] as const;

type Sifting = {
  side: Side;
  contains?: string;
  order?: Schemas["Order"];
  group?: Schemas["Grouping"];
};

export function useAnswerEvents(id: string, query: Sifting) {
  const params = { path: { id }, query };
  return useQuery({
    queryKey: ["answer-events", params],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}/events", { params, signal })),
    placeholderData: keepPreviousData,
  });
}

export function Sift({ status, side }: { status: QueryStatus; side: Side }) {
  const { settings } = useAddress();
  const order = ORDERS.find((one) => one === settings.order) ?? "earliest";
  const grouping = GROUPINGS.find((one) => one === settings.group) ?? "none";
  const contains = encode(settings.text ?? "") || undefined;
  const request = useAnswerEvents(status.id, {
    side,
    contains,
    order,
    group: grouping === "none" ? undefined : grouping,
  });
  const search = (event: FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    adjust({ text: `${new FormData(event.currentTarget).get("text")}` });
  };
  const found = request.data;
  return (
    <>
      <form className="row" aria-label="Search" onSubmit={search}>
        <input
          key={settings.text}
          className="grows"
          name="text"
          aria-label="Text"
          placeholder={`Text in the ${side}s of this answer`}
          defaultValue={settings.text}
        />
        <span className="dim">First</span>
        <Choice
          label="Order"
          options={ORDERS}
          value={order}
          onChange={(next) => adjust({ order: next })}
        />
        <span className="dim">Group by</span>
        <Choice
          label="Group by"
          options={GROUPINGS}
          value={grouping}
          onChange={(next) => adjust({ group: next })}
        />
      </form>
      <Awaiting request={request} doing="Reading the answer" />
      {found?.nearly_all && <NearlyAll status={status} side={side} />}
      {found && (
        <div className="sides" aria-busy={request.isPlaceholderData}>
          <section className="panel column" aria-label={`${side}s`}>
            <h2 className="column-head row">
              {contains && `${digits(found.matching)} of `}
              {counted(found.events, side)}
              {found.cut_short && ", in the part of the answer that could be read"}
            </h2>
            <div className="scrolls">
              {found.listed.map((event) => (
                <Shown key={event.number} recording={status.recording} event={event} />
              ))}
              {Number(found.matching) > found.listed.length && (
                <p className="end dim">
                  Only the first {found.listed.length} are listed. Search, or change the order.
                </p>
              )}
            </div>
          </section>
          {found.groups.length > 0 && (
            <Groups groups={found.groups} side={side} isByWord={grouping === "word"} />
          )}
        </div>
      )}
    </>
  );
}

type GroupsProps = { groups: Schemas["EventGroup"][]; side: Side; isByWord: boolean };

const Groups = ({ groups, side, isByWord }: GroupsProps) => (
  <section className="panel column scrolls" aria-label="Groups">
    <table>
      <tbody>
        {groups.map(({ name, events, first }) => (
          <tr key={name}>
            <td className="number">{digits(events)}</td>
            <td>
              {isByWord && name[0] !== "(" ? (
                <button type="button" className="quiet" onClick={() => adjust({ text: name })}>
                  {name}
                </button>
              ) : (
                name
              )}
            </td>
            <td className="dim">
              the first is {side} {first}
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  </section>
);

export const NearlyAll = ({ status, side }: { status: QueryStatus; side: Side }) => (
  <p role="note">
    <strong>This is nearly every {side} that could have taken part, so it says little.</strong>{" "}
    {questionOf(status).policy === "index"
      ? "Under index, whatever moved a pointer counts, even by allocating. Ask again under table."
      : "A running total or a hash does that, and so does asking about many events at once."}
  </p>
);
