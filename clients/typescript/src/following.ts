import type { ObjectRef } from "./client.js";
import { RefusedError } from "./errors.js";

/** How to get an object's state, and how to keep it up to date. */
export interface Following<State, Event> {
  /** Reads the state. Without `reduce`, it is called again after the object's events. */
  load(): Promise<State>;
  /**
   * Makes the next state from an event, which saves those reads. The state that was loaded must then
   * have a member `seq`, which is the object's `lastEvent()`.
   */
  reduce?: State extends { seq: number }
    ? (state: NoInfer<State>, event: Event, seq: number) => NoInfer<State>
    : never;
  /** For the object's `onConnect`. */
  parameters?: Record<string, string>;
}

export interface View<State> {
  /** Undefined until it has been loaded. */
  state: State | undefined;
  /** Why the last load has failed, or the subscription has ended. The state may then be old. */
  error: unknown;
  isConnected: boolean;
}

const RETRY_MS = 1_000;

/**
 * Tells `show` of each change of an object's state, until the function that it returns is called.
 * It subscribes first and loads then, so that no event can fall between the two.
 */
export function follow<State, Event>(
  object: ObjectRef<any, Event>,
  how: () => Following<State, Event>,
  show: (view: View<State>) => void,
): () => void {
  let view: View<State> = { state: undefined, error: undefined, isConnected: false };
  /** The last event that the state reflects. Undefined while events cannot be applied to it. */
  let seq: number | undefined;
  let early: [Event, number][] = [];
  let hasConnected = false;
  let isLoading = false;
  let isStale = false;
  let isOver = false;
  let retry: ReturnType<typeof setTimeout> | undefined;

  function change(part: Partial<View<State>>): void {
    view = { ...view, ...part };
    if (!isOver) {
      show(view);
    }
  }

  async function load(): Promise<void> {
    seq = undefined;
    early = [];
    isStale = isLoading;
    clearTimeout(retry);
    if (isLoading || isOver) {
      return;
    }
    isLoading = true;
    try {
      const state = await how().load();
      isLoading = false;
      change({ state, error: undefined });
      if (!isStale && how().reduce) {
        seq = (state as { seq: number }).seq;
        early.splice(0).forEach(([event, number]) => apply(event, number));
      }
    } catch (error) {
      isLoading = false;
      seq = undefined;
      change({ error });
      if (!isOver && mayPass(error)) {
        retry = setTimeout(load, RETRY_MS);
      }
    }
    if (isStale) {
      void load();
    }
  }

  function apply(event: Event, number: number): void {
    const { reduce } = how();
    if (reduce && isLoading) {
      early.push([event, number]);
    } else if (!reduce || seq === undefined || number > seq + 1) {
      void load();
    } else if (number > seq) {
      seq = number;
      change({ state: reduce(view.state as never, event, number) });
    }
  }

  const subscription = object.subscribe({
    parameters: how().parameters,
    onEvent: apply,
    onReset: () => void load(),
    onConnection(edge) {
      change({ isConnected: edge !== null });
      if (edge !== null && !hasConnected) {
        hasConnected = true;
        void load();
      }
    },
  });
  function stop(): void {
    isOver = true;
    clearTimeout(retry);
    subscription.close();
  }
  subscription.closed.catch((error: unknown) => {
    change({ error, isConnected: false });
    stop();
  });
  return stop;
}

/** Whether a later load may succeed. A token gets renewed, and a quarantine ends. */
function mayPass(error: unknown): boolean {
  if (!(error instanceof RefusedError)) {
    return true;
  }
  const { code, detail, retryable } = error.problem;
  // Any other failure of the object's code is left alone, since repeating it could do harm.
  const isQuarantine = code === "object_failed" && detail.includes("the object is quarantined");
  return retryable || code === "unauthenticated" || isQuarantine;
}
