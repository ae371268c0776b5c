import { useEffect } from "react";

/** While the component is shown, each key does its action, unless the user is typing. */
export function useKeys(actions: Record<string, (() => void) | undefined>) {
  useEffect(() => {
    const listen = (event: KeyboardEvent) => {
      const action = actions[event.key];
      const isTyping =
        event.target instanceof Element &&
        event.target.matches("input:not([type=checkbox]), textarea, select");
      if (!action || isTyping || event.ctrlKey || event.metaKey || event.altKey) return;
      event.preventDefault();
      action();
    };
    window.addEventListener("keydown", listen);
    return () => window.removeEventListener("keydown", listen);
  });
}
