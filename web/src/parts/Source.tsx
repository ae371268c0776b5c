// A place in the guest's code.

import type { Schemas } from "../api/client";

type Code = Schemas["Code"];

export const address = (value: number) => `0x${value.toString(16)}`;

export const lineOf = (code: Code, pc: number) =>
  code.file ? `${code.file.split("/").at(-1)}:${code.line ?? "?"}` : address(pc);

export const Source = ({ code, pc }: { code: Code; pc: number }) => (
  <div className="source">
    <code className="name">{code.function ?? "unknown code"}</code>{" "}
    <span className="dim" title={code.file ?? undefined}>
      {lineOf(code, pc)}
    </span>
    {code.text && <code className="text">{code.text}</code>}
  </div>
);
