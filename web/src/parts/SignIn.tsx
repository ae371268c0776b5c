import { useMutation } from "@tanstack/react-query";
import { api, body, failureOf } from "../api/client";
import { setToken } from "../api/token";
import { capitalized } from "../words";

/** It leaves the address alone, so a colleague's link opens as soon as the token is in. */
export function SignIn() {
  const check = useMutation({
    mutationFn: (secret: string) =>
      body(api.GET("/v1/cluster", { headers: { Authorization: `Bearer ${secret}` } })),
    onSuccess: (_, secret) => setToken(secret),
  });
  return (
    <form
      className="sign-in panel"
      action={(form) => check.mutate(String(form.get("token")).trim())}
    >
      <h1 className="brand">
        <img src="/icon.svg" alt="" />
        Contrail
      </h1>
      <label>
        Your token
        <input
          name="token"
          type="password"
          required
          pattern="[ -~]+"
          ref={(input) => input?.focus()}
        />
      </label>
      {check.error && (
        <p className="invalid" role="alert">
          {capitalized(failureOf(check.error).message)}.
        </p>
      )}
      <button type="submit" className="primary" disabled={check.isPending}>
        Sign in
      </button>
      <p className="dim">
        It is in your <code>client.toml</code>, or an administrator can make one with{" "}
        <code>contrail token issue</code>. For <code>contrail ui</code>, open the link that it
        printed.
      </p>
    </form>
  );
}
