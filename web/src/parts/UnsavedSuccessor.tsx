import type { Newest } from "../api/recordings";

/** Says that the service's newest events are in no recording yet. */
export const UnsavedSuccessor = ({ run }: { run?: Newest }) =>
  run?.hasUnsavedSuccessor && (
    <p role="note">
      <strong>A later run of this name has begun, and has saved nothing yet.</strong> This is the
      run before, so what the service has done since is not searched.
    </p>
  );
