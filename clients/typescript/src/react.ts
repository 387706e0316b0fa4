import { useEffect, useRef, useState } from "react";
import type { ObjectRef } from "./client.js";
import { follow, type Following, type View } from "./following.js";
import type { SubscribeOptions, Subscription } from "./subscription.js";

export type { Following, View };

const LOADING: View<never> = { state: undefined, error: undefined, isConnected: false };

/**
 * An object's state, kept up to date for as long as the component is shown.
 *
 * ```tsx
 * const counter = tenure.object<Counter>("counter", name);
 * const { state } = useObjectState(counter, { load: () => counter.read("get") });
 * ```
 *
 * Neither argument needs `useMemo`. Make the `Tenure` client only once, though.
 */
export function useObjectState<State, Event>(
  object: ObjectRef<any, Event>,
  how: Following<State, NoInfer<Event>>,
): View<State> {
  const same = useSame(object);
  const latest = useLatest(how);
  const parameters = JSON.stringify(how.parameters);
  const [shown, setShown] = useState<{ of: object; view: View<State> }>();
  useEffect(
    () =>
      follow(
        same,
        () => latest.current,
        (view) => setShown({ of: same, view }),
      ),
    [same, latest, parameters],
  );
  // The state of the object before must not be shown under the next one's name.
  return shown?.of === same ? shown.view : LOADING;
}

/**
 * Calls `onEvent` with each new event of the object, for as long as the component is shown.
 *
 * @returns why the subscription has ended, if the cluster or the object has refused it
 */
export function useEvents<Event>(
  object: ObjectRef<any, Event>,
  onEvent: (event: NoInfer<Event>, seq: number) => void,
  options: Pick<
    SubscribeOptions<Event>,
    "parameters" | "onReset" | "onMessage" | "onMissedMessages"
  > = {},
): unknown {
  const same = useSame(object);
  const latest = useLatest({ ...options, onEvent });
  const parameters = JSON.stringify(options.parameters);
  const [error, setError] = useState<unknown>();
  const last = useRef<{ of: object; parameters: string; subscription: Subscription }>(undefined);
  useEffect(() => {
    setError(undefined);
    // New parameters take a new socket, which must also bring the events between the two.
    const goesOn = last.current?.of === same && last.current.parameters !== parameters;
    const former = goesOn ? last.current?.subscription : undefined;
    // Messages are not kept, so those between the two are lost.
    let hasMissedMessages = goesOn;
    const subscription = same.subscribe({
      after: former?.seq,
      generation: former?.generation,
      parameters: latest.current.parameters,
      onEvent: (event, seq) => latest.current.onEvent(event, seq),
      onMessage: (data) => latest.current.onMessage?.(data),
      onMissedMessages: () => latest.current.onMissedMessages?.(),
      onConnection: (edge) => {
        if (edge !== null && hasMissedMessages) {
          hasMissedMessages = false;
          latest.current.onMissedMessages?.();
        }
      },
      onReset: latest.current.onReset && ((seq) => latest.current.onReset?.(seq)),
    });
    last.current = { of: same, parameters, subscription };
    subscription.closed.catch((reason: unknown) => {
      if (last.current?.subscription === subscription) {
        last.current = undefined;
        setError(reason);
      }
    });
    return () => subscription.close();
  }, [same, latest, parameters]);
  return error;
}

/** The same reference, for as long as the given ones name the same object. */
function useSame<Event>(object: ObjectRef<any, Event>): ObjectRef<any, Event> {
  const [kept, keep] = useState(object);
  if (kept.equals(object)) {
    return kept;
  }
  keep(object);
  return object;
}

function useLatest<T>(value: T): { readonly current: T } {
  const latest = useRef(value);
  useEffect(() => {
    latest.current = value;
  });
  return latest;
}
