// Standing questions about leaks, and their alerts.

import { useMutation, useQuery } from "@tanstack/react-query";
import type { FormEvent } from "react";
import { amended, go, link, type Settings, useAddress } from "../address";
import { api, body, type Schemas } from "../api/client";
import { Awaiting, Notice, Problem } from "../parts/Notice";
import { capitalized, counted, day, digits, moment } from "../words";
import { LeakFields, leakQuestionIn } from "./LeaksView";

type Watch = Schemas["Watch"];
type Alert = Schemas["Alert"];

const POLL = { staleTime: 0, refetchInterval: 3000 };
const LOOKS = { watching: "running", behind: "failed", ended: "" };

const when = (time: string) => `${day(time)} ${moment(time, "seconds")}`;
const State = ({ watch }: { watch: Watch }) => (
  <span className={`state ${LOOKS[watch.state]}`}>{watch.state}</span>
);

export function WatchesView() {
  const request = useQuery({
    queryKey: ["watches"],
    queryFn: ({ signal }) => body(api.GET("/v1/watches", { signal })),
    ...POLL,
  });
  const watches = request.data?.watches;
  return (
    <main>
      <title>Watches · Contrail</title>
      <h1>Watches</h1>
      <NewWatch webhooks={request.data?.webhooks ?? []} />
      <Awaiting request={request} doing="Listing the watches" />
      {watches?.length === 0 && (
        <Notice title="You have no watch">
          A watch checks each new output of a service for another customer's secret.
        </Notice>
      )}
      {!!watches?.length && (
        <table className="panel" aria-label="Watches">
          <thead>
            <tr>
              <th>Service</th>
              <th>Secret</th>
              <th>User</th>
              <th>State</th>
              <th className="number">Alerts</th>
            </tr>
          </thead>
          <tbody>
            {watches.map((watch) => (
              <tr key={watch.id}>
                <td>
                  <a href={link(`/watches/${watch.id}`)}>{watch.asked.name}</a>
                </td>
                <td className="wraps">
                  <code>{watch.asked.question.secret}</code>
                </td>
                <td>{watch.user}</td>
                <td>
                  <State watch={watch} />
                </td>
                <td className="number">{digits(watch.alerts)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
    </main>
  );
}

function NewWatch({ webhooks }: { webhooks: string[] }) {
  const { settings } = useAddress();
  const save = useMutation({
    // All tries have one key, so they make one watch.
    mutationFn: ({ key, typed }: { key: string; typed: Settings }) => {
      const watch = {
        name: typed.name ?? "",
        question: leakQuestionIn(typed),
        webhook: typed.webhook || undefined,
        from_start: !!typed.from_start,
      };
      const params = { header: { "Idempotency-Key": key } };
      return body(api.POST("/v1/watches", { params, body: watch }));
    },
    onSuccess: ({ id }) => go(link(`/watches/${id}`)),
  });
  const submit = (event: FormEvent<HTMLFormElement>) => {
    event.preventDefault();
    const typed = Object.fromEntries(new FormData(event.currentTarget)) as Settings;
    save.mutate({ key: crypto.randomUUID(), typed });
  };
  return (
    <>
      <form className="search row" aria-label="New watch" onSubmit={submit}>
        <label>
          Service <input name="name" defaultValue={settings.name} size={12} required />
        </label>
        <LeakFields settings={settings} />
        <label>
          <input type="checkbox" name="from_start" /> Past outputs too
        </label>
        {webhooks.length > 0 && (
          <label>
            Webhook{" "}
            <select name="webhook">
              <option value="">none</option>
              {webhooks.map((name) => (
                <option key={name}>{name}</option>
              ))}
            </select>
          </label>
        )}
        <button type="submit" disabled={save.isPending}>
          Watch
        </button>
      </form>
      {save.error && <Problem thrown={save.error} />}
    </>
  );
}

export function WatchView({ id }: { id: string }) {
  const params = { path: { id } };
  const request = useQuery({
    queryKey: ["watch", id],
    queryFn: ({ signal }) => body(api.GET("/v1/watches/{id}", { params, signal })),
    ...POLL,
  });
  const remove = useMutation({
    mutationFn: async () => {
      const { error } = await api.DELETE("/v1/watches/{id}", { params });
      if (error) throw error;
    },
    onSuccess: () => go(link("/watches")),
  });
  const watch = request.data;
  const confirmRemoval = () => confirm("Delete this watch and its alerts?") && remove.mutate();
  return (
    <main>
      <title>Watch · Contrail</title>
      <Awaiting request={request} doing="Looking up the watch" />
      {remove.error && <Problem thrown={remove.error} />}
      {watch && (
        <>
          <div className="row">
            <h1 className="grows">
              The watch on {watch.asked.name} <State watch={watch} />
            </h1>
            <button type="button" onClick={confirmRemoval}>
              Delete
            </button>
          </div>
          <p className="dim">
            <code>{watch.asked.question.secret}</code> · by {watch.user} · checked until{" "}
            {when(watch.checked_until)} UTC
          </p>
          {watch.reason && (
            <Notice title="New outputs are not being checked" tone="warning">
              {capitalized(watch.reason)}
            </Notice>
          )}
          {watch.webhook_problem && (
            <Notice
              title={`The webhook lacks ${counted(watch.undelivered, "alert")}`}
              tone="warning"
            >
              {capitalized(watch.webhook_problem)}. It is tried again.
            </Notice>
          )}
          <Alerts watch={watch} />
        </>
      )}
    </main>
  );
}

function Alerts({ watch }: { watch: Watch }) {
  const { after } = useAddress().settings;
  const params = { path: { id: watch.id }, query: { after } };
  const request = useQuery({
    queryKey: ["alerts", params],
    queryFn: ({ signal }) => body(api.GET("/v1/watches/{id}/alerts", { params, signal })),
    ...POLL,
  });
  const { alerts, next } = request.data ?? {};
  return (
    <section aria-label="Alerts">
      <Awaiting request={request} doing="Listing the alerts" />
      {alerts?.length === 0 && <p>It has raised no alert.</p>}
      {alerts?.map((alert) => (
        <p key={alert.id}>
          <span className="dim">{when(alert.time)}</span>{" "}
          {alert.output ? <a href={linkToLeak(watch, alert)}>{alert.text}</a> : alert.text}
        </p>
      ))}
      <div className="row">
        {after && <a href={amended({ after: "" })}>Latest</a>}
        {next && <a href={amended({ after: next })}>Earlier</a>}
      </div>
    </section>
  );
}

/** Unlike the alert's own link, this has the watch's question, and so shows the customers. */
function linkToLeak({ asked: { question, policy } }: Watch, { claim, input, output }: Alert) {
  const settings = { ...question, policy, claim, input, output };
  const texts = Object.entries(settings).map(([name, value]) => [name, value ? `${value}` : ""]);
  return link(`/leaks/${claim}`, Object.fromEntries(texts));
}
