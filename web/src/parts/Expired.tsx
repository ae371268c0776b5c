// Under retention a recording may begin long after its run did.

import type { QueryStatus } from "../api/client";
import { digits } from "../words";
import { Notice } from "./Notice";

export function Expired({ keptFrom }: { keptFrom: QueryStatus["kept_from"] }) {
  if (!keptFrom) return null;
  return (
    <Notice title="The run's start has expired">
      Only what follows instruction {digits(keptFrom.instruction)} is covered, from input{" "}
      {digits(keptFrom.input)} and output {digits(keptFrom.output)} on. A connection that was opened
      earlier has no known peer. Earlier IDs of the run cover its start, unless retention has
      deleted it.
    </Notice>
  );
}
