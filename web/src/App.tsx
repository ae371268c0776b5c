import { useQueryClient } from "@tanstack/react-query";
import { useEffect, useRef, useState } from "react";
import { adjust, go, link, unescaped, useAddress } from "./address";
import { QueryView } from "./answer/QueryView";
import { IS_LOCAL } from "./api/client";
import { signOut } from "./api/signOut";
import { useToken } from "./api/token";
import { useKeys } from "./keys";
import { ClusterView } from "./lists/ClusterView";
import { LeaksView } from "./lists/LeaksView";
import { QueriesView } from "./lists/QueryTable";
import { RecordingsView } from "./lists/RecordingsView";
import { SearchView } from "./lists/SearchView";
import { WatchesView, WatchView } from "./lists/WatchesView";
import { Asking } from "./parts/Asking";
import { Choice } from "./parts/Choice";
import { Help } from "./parts/Help";
import { Notice } from "./parts/Notice";
import { SignIn } from "./parts/SignIn";
import { RecordingView } from "./recording/RecordingView";
import { capitalized } from "./words";

const SECTIONS = ["recordings", "queries", "cluster", "search", ...(IS_LOCAL ? [] : ["watches"])];
const COPIED_MILLISECONDS = 1500;

export function App() {
  const [, first, id] = useAddress().path.split("/");
  const section = first || "recordings";
  const [cache, token] = [useQueryClient(), useToken()];
  // Whoever signs in next must not see what the last token was shown.
  useEffect(() => {
    if (!token) cache.removeQueries({ type: "inactive" });
  }, [cache, token]);
  if (!token) return <SignIn />;
  return (
    <Asking>
      <Header section={section} showsBytes={!!id || section === "search"} />
      <View key={`${section}/${id}`} section={section} id={id} />
    </Asking>
  );
}

function View({ section, id }: { section: string; id?: string }) {
  if (section === "recordings")
    return id ? <RecordingView id={unescaped(id)} /> : <RecordingsView />;
  if (section === "queries") return id ? <QueryView id={id} /> : <QueriesView />;
  if (section === "leaks" && id) return <LeaksView id={unescaped(id)} />;
  if (section === "watches") return id ? <WatchView id={id} /> : <WatchesView />;
  if (section === "search") return <SearchView />;
  if (section === "cluster") return <ClusterView />;
  return (
    <main>
      <Notice title="This link leads nowhere">
        It may have been cut off. Start from <a href={link("/recordings")}>the recordings</a>.
      </Notice>
    </main>
  );
}

function Header({ section, showsBytes }: { section: string; showsBytes: boolean }) {
  const help = useRef<HTMLDialogElement>(null);
  const [isCopied, setCopied] = useState(false);
  const isHex = !!useAddress().settings.hex;
  const showAs = (form: string) => adjust({ hex: form === "hex" ? "1" : undefined });
  const copyLink = async () => {
    await navigator.clipboard.writeText(location.href);
    setCopied(true);
    setTimeout(() => setCopied(false), COPIED_MILLISECONDS);
  };
  useKeys({
    ...Object.fromEntries(SECTIONS.map((name, index) => [index + 1, () => go(link(`/${name}`))])),
    x: () => showAs(isHex ? "text" : "hex"),
    y: copyLink,
    "?": () => help.current?.showModal(),
  });
  return (
    <header className="top">
      <a className="brand" href={link("/recordings")}>
        <img src="/icon.svg" alt="" />
        Contrail
      </a>
      <nav>
        {SECTIONS.map((name) => (
          <a key={name} href={link(`/${name}`)} aria-current={name === section && "page"}>
            {capitalized(name)}
          </a>
        ))}
      </nav>
      {showsBytes && (
        <Choice
          label="Bytes as"
          options={["text", "hex"]}
          value={isHex ? "hex" : "text"}
          onChange={showAs}
        />
      )}
      <button type="button" className="quiet" onClick={copyLink}>
        {isCopied ? "Copied" : "Copy link"}
      </button>
      <button type="button" className="quiet" onClick={() => help.current?.showModal()}>
        Keys
      </button>
      <button type="button" className="quiet" onClick={signOut}>
        Sign out
      </button>
      <Help ref={help} />
    </header>
  );
}
