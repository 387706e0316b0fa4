import { effects } from "./worker/registry.js";

/** What one run of an effect may use. */
export interface EffectContext {
  /** A UUID that is the same in every run of this effect. Use it as an idempotency key. */
  readonly key: string;
  /** The epoch of the object's present owner. A later owner has a higher one. */
  readonly epoch: number;
  /** Aborts when the run no longer counts, as when the object moves. Pass it to `fetch`. */
  readonly signal: AbortSignal;
  /** As `config` of an object. */
  config(name: string, fallback?: string): string;
  /** Tells the object's subscribers of progress. It resolves late if many events are unsaved. */
  emit(data: unknown): Promise<void>;
  /**
   * Adds to the body of the response that `streamOf` has made of this effect. It resolves late while
   * the client is behind, and with false if nobody reads that response any more.
   */
  write(data: string | Uint8Array): Promise<boolean>;
  /**
   * Does the work, and resolves with its result once that is durable. In any later run of this
   * effect, as after a failover or a deploy, it resolves with the saved result instead.
   *
   * Work that throws or is cut short is done again. So give a service `key + name` as its
   * idempotency key. Each saved step gives the effect its time and its attempts afresh.
   *
   * @param name may be used for one step only, and must be the same in every run
   */
  step<T>(name: string, work: () => T | Promise<T>): Promise<T>;
}

/** Work in the outside world, such as a payment. */
export interface Effect<Input, Value> {
  readonly name: string;
  readonly run: (input: Input, context: EffectContext) => Value | Promise<Value>;
}

/**
 * Declares an effect, at the top level of a module. Pass it to `startEffect`.
 *
 * It runs once the turn that started it has been saved, may take 30 minutes, and cannot touch the
 * object's state. **It may run more than once:** again after a failover, and up to five times if it
 * throws anything but `Rejected`. Exactly one outcome reaches `onEffect`.
 *
 * @param name is saved with the input, so keep it for as long as any may be unfinished
 */
export function effect<Input, Value>(
  name: string,
  run: (input: Input, context: EffectContext) => Value | Promise<Value>,
): Effect<Input, Value> {
  effects.declare(name, run);
  return { name, run };
}
