// One side of a page of an answer, with its own way to the next.

import { useEffect, useRef } from "react";
import { amended, useAddress } from "../address";
import type { Excerpt, Side } from "../api/client";
import { Bytes } from "../bytes/Bytes";
import { EventTitle } from "../bytes/EventTitle";
import { inContext, LastInput } from "../bytes/Shown";
import { keyOf, type Offsets, shown } from "../bytes/selection";
import { Working } from "../parts/Notice";
import type { Controls } from "./Answer";
import { excerptsOf, type Page, type Spot } from "./ties";

type Props = {
  side: Side;
  recording: string;
  page: Page;
  lit?: Map<number, Offsets[]>;
  controls: Controls;
};

export function Column({ side, recording, page, lit, controls }: Props) {
  const { settings } = useAddress();
  const excerpts = excerptsOf(page, side);
  const isInput = side === "input";
  const [cursor, next] = isInput
    ? [settings.source, page.next_source]
    : [settings.sink ?? settings.reaching, page.next_sink];
  const from = (first: string) =>
    amended(isInput ? { source: first } : { sink: first, source: "", reaching: "", path: "" });
  const isPaged = !!(settings.sink || settings.reaching || page.next_sink);
  return (
    <section className="panel column" aria-label={`${side}s`}>
      <div className="column-head row">
        <h2 className="grows">
          {isInput ? `Inputs${isPaged ? " behind these outputs" : ""}` : "Outputs"}
        </h2>
        {cursor && <a href={from("")}>First</a>}
        {next && <a href={from(next)}>Next {side}s</a>}
      </div>
      <div className="scrolls" key={`${settings.sink}/${settings.reaching}/${cursor}`}>
        {excerpts.map((excerpt, index) => (
          <Card
            key={`${keyOf(excerpt)}+${excerpt.offset}`}
            recording={recording}
            excerpt={excerpt}
            request={isInput ? undefined : page.requests[index]}
            spot={{ side, excerpt: index, offsets: shown(excerpt) }}
            lit={lit?.get(index)}
            isFirstLit={!!lit && index === Math.min(...lit.keys())}
            controls={controls}
          />
        ))}
        {!excerpts.length && !page.growing && (
          <p className="end dim">
            {isInput && page.outputs.length
              ? "These outputs draw on no input from that time on. Go on to the next outputs, or drag along the picture's lane."
              : `No ${side} is left from here on.`}
          </p>
        )}
        {!isInput && page.cut_short && (
          <p className="end dim">
            These bytes have so many sources that the page ends early. The next goes on from here.
          </p>
        )}
        {!isInput && page.growing && <Working>More may come</Working>}
      </div>
    </section>
  );
}

type CardProps = {
  recording: string;
  excerpt: Excerpt;
  request?: Excerpt | null;
  spot: Spot;
  lit?: Offsets[];
  isFirstLit: boolean;
  controls: Controls;
};

function Card({ recording, excerpt, request, spot, lit, isFirstLit, controls }: CardProps) {
  const { selected, isSelected, select, point, followUp, showPath } = controls;
  const card = useRef<HTMLElement>(null);
  const isOwn = isSelected(spot);
  const deservesView = isOwn || isFirstLit;
  useEffect(() => {
    if (deservesView) card.current?.scrollIntoView({ block: "nearest" });
  }, [deservesView]);
  return (
    <article
      ref={card}
      className="card"
      aria-current={isOwn}
      aria-label={`${excerpt.side} ${excerpt.number}`}
    >
      <div className="row">
        <a
          className="grows"
          href={inContext(recording, excerpt)}
          title="Show it among its neighbours"
        >
          <EventTitle event={excerpt} />
        </a>
        <button type="button" className="quiet" onClick={() => followUp(spot)}>
          {excerpt.side === "input" ? "What did it touch?" : "Where from?"}
        </button>
        {showPath && (
          <button type="button" className="quiet" onClick={() => showPath(spot)}>
            Path
          </button>
        )}
      </div>
      <Bytes
        excerpt={excerpt}
        isHex={!!useAddress().settings.hex}
        selection={isOwn ? selected?.offsets : undefined}
        lit={lit}
        onSelect={(offsets) => select({ ...spot, offsets })}
        onPoint={(at) => point(at === undefined ? undefined : { ...spot, offsets: [at, at] })}
      />
      {request && <LastInput recording={recording} input={request} />}
    </article>
  );
}
