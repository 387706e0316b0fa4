import { DurableObject } from "tenure-objects";

type Point = [number, number] & { readonly brand?: "point" };
type NonEmpty<T> = T[] & { 0: T };

export class Form extends DurableObject {
  coin(_unused: { value: 1n | 5n }) {}
  point(_unused: { value: Point }) {}
  owners(_unused: { value: NonEmpty<string> }) {}
  profile(_unused: { value: { name: string; [extra: `x-${string}`]: string } }) {}
  settings(_unused: { value: { [text: `s_${string}`]: string; [count: `n_${string}`]: number } }) {}
  amount(_unused: { value: bigint }) {}
}
