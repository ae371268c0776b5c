import { POLICIES, type Policy } from "../api/question";
import { MATCHINGS, matchingIn } from "../recording/filter";

type Props<T> = {
  label: string;
  options: readonly T[];
  value: T;
  hints?: Record<string, string>;
  onChange: (value: T) => void;
};

export function Choice<T extends string>({ label, options, value, hints, onChange }: Props<T>) {
  return (
    <fieldset className="choice" aria-label={label}>
      {options.map((option) => (
        <button
          key={option}
          type="button"
          title={hints?.[option]}
          aria-pressed={option === value}
          onClick={() => option !== value && onChange(option)}
        >
          {option}
        </button>
      ))}
    </fieldset>
  );
}

const MATCHING_HINTS = {
  exact: "Finds the exact text, even if several events split it.",
  "any case": "Ignores case.",
  words: "Finds whole words. After the first such search, it is the quickest.",
  regex: "Matches a regular expression against each event. Begin it with (?i) for any case.",
};

export const MatchChoice = (props: { value?: string; onChange: (value: string) => void }) => (
  <Choice
    label="Match"
    options={MATCHINGS}
    hints={MATCHING_HINTS}
    value={matchingIn(props.value)}
    onChange={props.onChange}
  />
);

export const POLICY_HINTS: Record<Policy, string> = {
  copy: "Follows only bytes that were moved unchanged.",
  data: "Follows copies and arithmetic.",
  table: "Also follows look-ups in constant tables, as when a number is printed.",
  index: "Also follows every address. It is slower, and often blames nearly every input.",
};

export const PolicyChoice = (props: Pick<Props<Policy>, "value" | "onChange">) => (
  <Choice label="Policy" options={POLICIES} hints={POLICY_HINTS} {...props} />
);
