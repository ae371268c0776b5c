// The chosen event, and the questions that can be asked about it or about the time in view.

import { useQuery } from "@tanstack/react-query";
import { adjust, pair, useAddress, whole } from "../address";
import { api, body, type Excerpt, type Side } from "../api/client";
import { aboutBytes, aboutEvents, POLICIES, type Policy, USUAL_POLICY } from "../api/question";
import { Bytes } from "../bytes/Bytes";
import { EventTitle } from "../bytes/EventTitle";
import { inContext, LastInput } from "../bytes/Shown";
import { describe, type Offsets, offsetsIn, selectionKeys, shown } from "../bytes/selection";
import { useKeys } from "../keys";
import { useAsk } from "../parts/Asking";
import { POLICY_HINTS, PolicyChoice } from "../parts/Choice";
import { ComparedButton, WhyButton } from "../parts/Next";
import { Awaiting } from "../parts/Notice";
import { counted, digits } from "../words";
import { useFields } from "./fields";
import { sideIn, termIn } from "./filter";
import { Crash, VariableForm } from "./State";

export function Inspector({ id, hasCrashed }: { id: string; hasCrashed: boolean }) {
  const { settings } = useAddress();
  const [kind, written] = settings.event?.split("-") ?? [];
  const [side, number] = [sideIn(kind), whole(written)];
  const policy = POLICIES.find((one) => one === settings.policy) ?? USUAL_POLICY;
  return (
    <aside className="panel inspector" aria-label="Event">
      {side && number ? (
        <Chosen key={settings.event} id={id} side={side} number={number} policy={policy} />
      ) : (
        <InView id={id} policy={policy} hasCrashed={hasCrashed} />
      )}
      <div className="row">
        <PolicyChoice value={policy} onChange={(next) => adjust({ policy: next })} />
        <span className="dim">{POLICY_HINTS[policy]}</span>
      </div>
    </aside>
  );
}

function InView({ id, policy, hasCrashed }: { id: string; policy: Policy; hasCrashed: boolean }) {
  const [ask, { apply, draft }] = [useAsk(), useFields()];
  const hasPeer = draft.peer.trim() !== "";
  const askAbout = async (side: Side) => {
    const applied = await apply();
    if (!applied) return;
    ask(applied.id, aboutEvents(side, termIn(applied.settings, applied.clockLead), policy));
  };
  return (
    <>
      {hasCrashed ? (
        <Crash id={id} policy={policy} />
      ) : (
        <div className="grows guide">
          <h3>Start from what looks wrong</h3>
          <ol>
            <li>Find the event, by its text or its time.</li>
            <li>Select the bytes that puzzle you.</li>
            <li>Ask where they came from, or what they touched.</li>
          </ol>
        </div>
      )}
      <p className="dim">
        Or ask about all the events of this time and channel, whatever their text.
        {hasPeer &&
          " These questions cannot choose a peer: clear Peer, and filter the answer by peer."}
      </p>
      <div className="row">
        <button type="button" disabled={hasPeer} onClick={() => askAbout("output")}>
          Where did the outputs come from?
        </button>
        <button type="button" disabled={hasPeer} onClick={() => askAbout("input")}>
          What did the inputs touch?
        </button>
      </div>
      <VariableForm policy={policy} />
    </>
  );
}

type ChosenProps = { id: string; side: Side; number: string; policy: Policy };

function Chosen({ id, side, number, policy }: ChosenProps) {
  const offset = Number(whole(useAddress().settings.offset) ?? 0);
  const params = { path: { id, side, number }, query: { offset } };
  const request = useQuery({
    queryKey: ["event", params],
    queryFn: ({ signal }) =>
      body(api.GET("/v1/recordings/{id}/events/{side}/{number}", { params, signal })),
  });
  if (request.data) return <Opened id={id} event={request.data} policy={policy} />;
  return (
    <div className="grows">
      <Awaiting request={request} doing="Reading the event" />
    </div>
  );
}

function Opened({ id, event, policy }: { id: string; event: Excerpt; policy: Policy }) {
  const [ask, { settings }, { apply }] = [useAsk(), useAddress(), useFields()];
  const selection = offsetsIn(pair(settings.bytes));
  const select = (offsets: Offsets) => adjust({ bytes: offsets.join("-") });
  const asked = selection ?? [0, event.length - 1];
  const submit = () => ask(id, aboutBytes(event, [asked], policy));
  const close = () => adjust({ event: "", offset: "", bytes: "" });
  useKeys({
    ...selectionKeys(event, selection, select),
    a: submit,
    Escape: selection ? () => adjust({ bytes: "" }) : close,
  });
  const [first, last] = shown(event);
  const subject = selection ? describe(selection) : `this ${event.side}`;
  return (
    <>
      <div className="row">
        <EventTitle event={event} />
        <a href={inContext(id, event)}>In context</a>
        <button type="button" className="quiet" onClick={close}>
          Close
        </button>
      </div>
      <div className="scrolls grows well">
        <Bytes excerpt={event} isHex={!!settings.hex} selection={selection} onSelect={select} />
      </div>
      {event.side === "output" && <RequestOf id={id} number={event.number} />}
      <p className="row dim">
        <span className="grows">
          {counted(event.length, "byte")}, at instruction {digits(event.instruction)}.{" "}
          {!selection && "Click a word, or drag over bytes."}
        </span>
        {first > 0 && (
          <button type="button" className="quiet" onClick={() => adjust({ offset: "" })}>
            From the start
          </button>
        )}
        {last + 1 < event.length && (
          <button type="button" className="quiet" onClick={() => adjust({ offset: `${last + 1}` })}>
            Later bytes
          </button>
        )}
      </p>
      <button type="button" className="primary" onClick={submit}>
        {event.side === "output" ? `Where did ${subject} come from?` : `What did ${subject} touch?`}
        <kbd>a</kbd>
      </button>
      {event.side === "output" ? (
        <WhyButton id={id} number={event.number} policy={policy} />
      ) : (
        <>
          <ComparedButton
            apply={apply}
            id={id}
            number={event.number}
            policy={policy}
            sources={aboutBytes(event, [asked], policy).sources}
          />
          <p className="dim">It looks between From and To, or else from the input's arrival.</p>
        </>
      )}
    </>
  );
}

function RequestOf({ id, number }: { id: string; number: string }) {
  const params = { path: { id, number }, query: { last_only: true } };
  const request = useQuery({
    queryKey: ["reply", params],
    queryFn: ({ signal }) =>
      body(api.GET("/v1/recordings/{id}/replies/{number}", { params, signal })),
  }).data?.last_input;
  return request && <LastInput recording={id} input={request} />;
}
