import { useMutation, useQuery } from "@tanstack/react-query";
import { api, body, failureOf } from "../api/client";
import { beginSignOn, returnFromProvider } from "../api/signOn";
import { setToken, useTokenRefusal } from "../api/token";
import { capitalized } from "../words";

/** It leaves the address alone, so a colleague's link opens as soon as the token is in. */
export function SignIn() {
  const check = useMutation({
    mutationFn: (secret: string) =>
      body(api.GET("/v1/cluster", { headers: { Authorization: `Bearer ${secret}` } })),
    onSuccess: (_, secret) => setToken(secret),
  });
  const provider = useQuery({ queryKey: ["sign-on"], queryFn: () => body(api.GET("/v1/sign-on")) });
  const signOn = useQuery({
    queryKey: ["return from the provider"],
    queryFn: () => returnFromProvider,
    retry: false,
  });
  const hasProvider = provider.error && failureOf(provider.error).code !== "unknown_route";
  const problem = check.error ?? signOn.error ?? (hasProvider ? provider.error : null);
  const refusal = useTokenRefusal();
  const reason = problem ? failureOf(problem).message : refusal;
  if (signOn.isPending) return null;
  return (
    <form
      className="sign-in panel"
      action={(form) => check.mutate(String(form.get("token")).trim())}
    >
      <h1 className="brand">
        <img src="/icon.svg" alt="" />
        Contrail
      </h1>
      {provider.data && (
        <button type="button" className="primary" onClick={() => beginSignOn(provider.data)}>
          Sign in with your company account
        </button>
      )}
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
      {reason && (
        <p className="invalid" role="alert">
          {capitalized(reason)}.
        </p>
      )}
      <button type="submit" className={provider.data ? "" : "primary"} disabled={check.isPending}>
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
