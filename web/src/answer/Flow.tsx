// A query that goes across services: where its flow went, where it leaves, and its ends.

import { useQuery } from "@tanstack/react-query";
import { adjust, link, useAddress } from "../address";
import { api, body, type QueryStatus, type Schemas } from "../api/client";
import { isEverything, type Question, questionOf } from "../api/question";
import { useIsGone } from "../api/recordings";
import { useAsk } from "../parts/Asking";
import { Choice } from "../parts/Choice";
import { Awaiting, Notice } from "../parts/Notice";
import { Sift } from "./Sift";

/** The way in which a question can be followed across services, if there is one. */
export function directionOf({ sources, sinks, state, grain, ends }: Question) {
  if (grain !== "byte" || ends || !(sinks || state)) return undefined;
  const asksAboutOutputs = !sinks || !isEverything(sinks);
  if (isEverything(sources)) return asksAboutOutputs ? "sources" : undefined;
  return asksAboutOutputs ? undefined : "sinks";
}

/** As it was asked. The server bounds a flow's first step by the times of its `across`. */
export const askedIn = (status: QueryStatus): Question =>
  status.across ? { ...questionOf(status), [status.across.direction]: [{}] } : questionOf(status);

/** What a flow was told to leave out, as a sentence. It is empty if that is nothing. */
export function boundsOf({ across }: QueryStatus): string {
  const bounds = [
    across?.from && `ends from ${across.from} on`,
    across?.to && `ends until ${across.to}`,
    across?.names && `recordings named ${across.names}`,
    across?.labels && `recordings labelled ${across.labels}`,
  ].filter(Boolean);
  return bounds.length ? `Only ${bounds.join(", and only ")}.` : "";
}

export function Flow({ status }: { status: QueryStatus }) {
  const params = { path: { id: status.id } };
  const request = useQuery({
    queryKey: ["flow", status.id],
    queryFn: ({ signal }) => body(api.GET("/v1/queries/{id}/flow", { params, signal })),
  });
  const [flow, { crossings }] = [request.data, useAddress().settings];
  if (!flow) return <Awaiting request={request} doing="Reading the flow" />;
  const side = flow.direction === "sinks" ? "output" : "input";
  if (!flow.legs.length) {
    return <Notice title={`The flow reaches no ${side}`}>Another policy may follow more.</Notice>;
  }
  const crossed = flow.legs.filter(({ fate }) => fate === "crossed");
  const entered = flow.recordings.filter(
    ({ name }, index) => index === 0 || crossed.some((leg) => leg.into_name === name),
  );
  return (
    <>
      {!flow.complete && (
        <Notice title="This is only a part of the flow">
          The legs that were NOT FOLLOWED say why.
          {flow.legs.some(({ fate }) => fate === "unsaved") &&
            " If those runs are still being recorded, ask again later."}
        </Notice>
      )}
      <DeclareOutside key={status.id} status={status} legs={flow.legs} />
      <section className="panel legs" aria-label="Legs">
        {flow.legs.map(({ told, fate }) => (
          <p key={told} className={fate === "crossed" ? "dim" : undefined}>
            {told}
          </p>
        ))}
        {flow.outside.length > 0 && (
          <p className="dim">Declared as outside: {flow.outside.join(", ")}.</p>
        )}
      </section>
      <div className="row">
        <p className="dim facts grows">
          Through{" "}
          {entered.map(({ id, name, unfinished, kept_from }, index) => (
            <span key={id}>
              {index > 0 && ", "}
              <RecordingLink id={id} name={name} />
              {unfinished && " (as far as it had been saved)"}
              {kept_from && " (its start has expired)"}
            </span>
          ))}
        </p>
        <Choice
          label="Events"
          options={["its ends", "crossings too"]}
          value={crossings ? "crossings too" : "its ends"}
          onChange={(choice) => adjust({ crossings: choice === "its ends" ? "" : "1", after: "" })}
        />
      </div>
      <Sift status={status} side={side} />
    </>
  );
}

/** Offers to ask again with the unpaired peers, or their networks, declared as outside. */
function DeclareOutside({ status, legs }: { status: QueryStatus; legs: Schemas["FlowLeg"][] }) {
  const [ask, { about }, { across }] = [useAsk(), useAddress().settings, status];
  const unpaired = legs.filter(({ fate }) => fate === "unpaired");
  if (!across || !unpaired.length) return null;
  const peers = unpaired.flatMap((leg) => leg.peers.map(({ name }) => name));
  const askAgain = (form: FormData) => {
    const outside = `${form.get("outside")}`.split(/[\s,]+/).filter(Boolean);
    ask(status.recording, askedIn(status), about, undefined, { ...across, outside });
  };
  return (
    <form className="row" action={askAgain}>
      <label htmlFor="outside">Peers or networks that are not recorded services</label>
      <input
        id="outside"
        name="outside"
        className="grows"
        defaultValue={[...new Set([...(across.outside ?? []), ...peers])].join(", ")}
      />
      <button type="submit">Declare as outside</button>
    </form>
  );
}

const RecordingLink = ({ id, name }: { id: string; name: string }) =>
  useIsGone(id) ? (
    `${name} (since deleted or expired)`
  ) : (
    <a href={link(`/recordings/${id}`)}>{name}</a>
  );
