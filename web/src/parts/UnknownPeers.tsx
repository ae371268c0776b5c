import { counted } from "../words";

/** Says how many events a search by peer could not judge, on all of its pages together. */
export function UnknownPeers({ pages = [] }: { pages?: { unknown_peers?: string }[] }) {
  const count = pages.reduce((sum, page) => sum + Number(page.unknown_peers ?? 0), 0);
  if (!count) return null;
  return (
    <p role="note">
      <strong>This is incomplete.</strong> The peer of {counted(count, "further event")} is unknown:
      the start of a connection has expired, or a traffic file gave no addresses for it. Search
      without a peer to see them.
    </p>
  );
}
