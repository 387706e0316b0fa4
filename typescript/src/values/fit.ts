// Holds values to shapes.
//
// A value alone may not show what has happened to its type. If it lacks an optional member and has an
// undeclared one, then either that was renamed, or the code stored it so. A number that is no constant
// of its enum is either a removed constant or a combination of flags. So a writer takes notes of these
// three things, which are stored with the value, and a reader accepts only what the notes explain.

import { parseJson } from "./decode.js";
import { describePath, describeValue, isPlainObject, type Notes } from "./encode.js";
import type { ContainerShape, Scalar, Shape, StructShape, UnionShape } from "./shape.js";

/** A part of a value is not of its declared type. */
export class Contradiction {
  constructor(
    private readonly problem: string,
    readonly advice = "",
    readonly path: readonly (string | number)[] = [],
  ) {}

  within(step: string | number): Contradiction {
    return new Contradiction(this.problem, this.advice, [step, ...this.path]);
  }

  toString(): string {
    return `${this.path.length > 0 ? `its ${describePath(this.path)}` : "it"} ${this.problem}`;
  }
}

/** Checks a value that is about to be stored. Most need no notes. */
export function notesFor(value: unknown, table: Shape[]): Notes | Contradiction | undefined {
  const writing = new Writing(table);
  return writing.run(value) ?? writing.notes;
}

/** Checks a value that has been read, and gives its absent members their declared defaults. */
export function complete(
  value: unknown,
  notes: ReadonlySet<string>,
  table: Shape[],
): Contradiction | undefined {
  return new Reading(table, notes).run(value);
}

const undeclared = (member: string) => `+${member}`;
const unnamed = (number: number) => `#${number}`;

/** A value fits as it is, fits once it has been given notes or defaults, or does not fit. */
type Verdict = "fits" | "needsWork" | Contradiction;

/** The work is done in a second pass, when it is known which option of each union is the right one. */
abstract class Check {
  /** Without these, each option of a recursive union would check all that lies below it again. */
  readonly #choices: Map<unknown, [Verdict, number?]>[] = [];

  /** The declared members that lead to the part which is being checked. */
  readonly #route: string[] = [];

  constructor(private readonly table: Shape[]) {}

  run(value: unknown): Contradiction | undefined {
    const verdict = this.#of(value, 0, false);
    if (verdict === "needsWork") {
      this.#of(value, 0, true);
    }
    return verdict instanceof Contradiction ? verdict : undefined;
  }

  /**
   * The note for a member that the present part lacks. Another part may gain a member of that name
   * later, so it says where. Each name on the way counts once, or a tree would have a note per leaf.
   */
  protected absent(member: string): string {
    return `-${[...new Set(this.#route), member].join(".")}`;
  }

  /** Whether the object has a member that shows it to have been written with another shape. */
  protected abstract isStranger(object: Record<string, unknown>, shape: StructShape): boolean;

  /** Judges which members the object has, but not their values. */
  protected abstract ofMembers(
    object: Record<string, unknown>,
    shape: StructShape,
    works: boolean,
  ): Verdict;

  protected abstract ofUnnamedNumber(number: number, works: boolean): Verdict;

  /** The verdict if several options of a union need work, and none fits as it is. */
  protected abstract ofRivals(): Verdict;

  #of(value: unknown, position: number, works: boolean): Verdict {
    const shape = this.table[position]!;
    switch (shape.kind) {
      case "any":
        return "fits";
      case "scalar":
        return demand(isScalar(value, shape.name), value);
      case "constant":
        return typeof value === shape.scalar && shape.stored !== String(value)
          ? new Contradiction("is none of the declared constants")
          : demand(typeof value === shape.scalar, value);
      case "union":
        return this.#ofUnion(value, position, shape, works);
      case "container":
        return this.#ofContainer(value, shape, works);
      case "struct":
        return this.#ofStruct(value, shape, works);
    }
  }

  #ofUnion(value: unknown, position: number, shape: UnionShape, works: boolean): Verdict {
    const choices = (this.#choices[position] ??= new Map());
    const [verdict, option] = choices.get(value) ?? this.#choose(value, shape.options);
    choices.set(value, [verdict, option]);
    if (verdict instanceof Contradiction && shape.takesAnyNumber && typeof value === "number") {
      return this.ofUnnamedNumber(value, works);
    }
    return works && verdict === "needsWork" ? this.#of(value, option!, works) : verdict;
  }

  /** The complaint is that of the option which came nearest. */
  #choose(value: unknown, options: number[]): [Verdict, number?] {
    const needingWork: number[] = [];
    let fitsAsAStranger = false;
    let nearest: Contradiction | undefined;
    for (const option of options) {
      const verdict = this.#of(value, option, false);
      if (verdict === "fits") {
        if (!this.#isStranger(value, option)) {
          return [verdict];
        }
        fitsAsAStranger = true;
      } else if (verdict === "needsWork") {
        needingWork.push(option);
      } else if (!nearest || nearnessOf(verdict) >= nearnessOf(nearest)) {
        nearest = verdict;
      }
    }
    // An option that has gained a member must not lose its values to one that has fewer.
    const rivals = needingWork.filter((it) => !fitsAsAStranger || !this.#isStranger(value, it));
    if (rivals.length > 0) {
      return [rivals.length > 1 ? this.ofRivals() : "needsWork", rivals[0]!];
    }
    return [fitsAsAStranger ? "fits" : (nearest ?? demand(false, value))];
  }

  #isStranger(value: unknown, position: number): boolean {
    const shape = this.table[position]!;
    return shape.kind === "struct" && isPlainObject(value) && this.isStranger(value, shape);
  }

  #ofContainer(value: unknown, { name, parts, required }: ContainerShape, works: boolean): Verdict {
    if (name === "array" && Array.isArray(value)) {
      return value.length < required
        ? new Contradiction(`has fewer than ${required} elements`)
        : this.#ofParts(value.entries(), (index) => parts[index] ?? parts.at(-1), works);
    } else if (name === "Set" && value instanceof Set) {
      return this.#ofParts([...value].entries(), () => parts[0], works);
    } else if (name === "Map" && value instanceof Map) {
      const keys = this.#ofParts([...value.keys()].entries(), () => parts[0], works);
      return worseOf(
        keys,
        this.#ofParts([...value.values()].entries(), () => parts[1], works),
      );
    }
    return demand(false, value);
  }

  #ofStruct(value: unknown, shape: StructShape, works: boolean): Verdict {
    const { members, others } = shape;
    if (shape.mayBeArray && Array.isArray(value)) {
      return this.#ofParts(value.entries(), () => others, works);
    } else if (!isPlainObject(value)) {
      // A string or an array is a { length: number } too.
      const required = Object.keys(members).filter((name) => !members[name]!.isOptional);
      return demand(required.length > 0 && required.every((name) => name in Object(value)), value);
    }
    const present = Object.entries(value).filter(([, member]) => member !== undefined);
    const shapeOf = (name: string) =>
      Object.hasOwn(members, name) ? members[name]!.shape : others;
    const parts = this.#ofParts(present, shapeOf, works, members);
    return parts instanceof Contradiction
      ? parts
      : worseOf(parts, this.ofMembers(value, shape, works));
  }

  #ofParts<Step extends string | number>(
    parts: Iterable<[Step, unknown]>,
    shapeOf: (step: Step) => number | null | undefined,
    works: boolean,
    declared?: StructShape["members"],
  ): Verdict {
    let all: Verdict = "fits";
    for (const [step, part] of parts) {
      const shape = shapeOf(step);
      const isDeclared = declared !== undefined && Object.hasOwn(declared, step);
      if (isDeclared) {
        this.#route.push(String(step));
      }
      const verdict = typeof shape === "number" ? this.#of(part, shape, works) : "fits";
      if (isDeclared) {
        this.#route.pop();
      }
      if (verdict instanceof Contradiction) {
        return verdict.within(step);
      }
      all = worseOf(all, verdict);
    }
    return all;
  }
}

class Writing extends Check {
  notes: Notes | undefined;

  protected ofMembers(object: Record<string, unknown>, shape: StructShape, works: boolean) {
    const lacking = absentMembersOf(object, shape);
    const required = lacking.find((name) => !shape.members[name]!.isOptional);
    if (required !== undefined) {
      return new Contradiction(`lacks '${required}'`, "declare it with ? if it may be absent");
    }
    // Notes would double the size of a dictionary, and it has no members that could be renamed.
    const isDictionary = shape.others !== null && Object.keys(shape.members).length === 0;
    const further = isDictionary ? [] : undeclaredMembersOf(object, shape);
    const texts = [...lacking.map((name) => this.absent(name)), ...further.map(undeclared)];
    return this.#note(object, texts, works);
  }

  protected isStranger(): boolean {
    return false;
  }

  protected ofUnnamedNumber(number: number, works: boolean) {
    return this.#note(number, [unnamed(number)], works);
  }

  protected ofRivals(): Verdict {
    return "needsWork";
  }

  #note(part: unknown, texts: string[], works: boolean): Verdict {
    if (works && texts.length > 0) {
      const notes = (this.notes ??= { carrier: part, texts: new Set() });
      texts.forEach((text) => notes.texts.add(text));
    }
    return texts.length > 0 ? "needsWork" : "fits";
  }
}

class Reading extends Check {
  constructor(
    table: Shape[],
    private readonly notes: ReadonlySet<string>,
  ) {
    super(table);
  }

  protected ofMembers(object: Record<string, unknown>, shape: StructShape, works: boolean) {
    let verdict: Verdict = "fits";
    for (const name of absentMembersOf(object, shape)) {
      const { ifAbsent, isOptional, initial } = shape.members[name]!;
      if (isOptional && (Object.hasOwn(object, name) || this.notes.has(this.absent(name)))) {
        continue;
      } else if (initial !== undefined) {
        verdict = "needsWork";
        if (works) {
          setMember(object, name, parseJson(initial));
        }
      } else if (ifAbsent === "UNKNOWN") {
        return new Contradiction(`lacks '${name}'`, `give '${name}' a /** @ifAbsent VALUE */`);
      } else if (ifAbsent === "IMPLIED") {
        const former = this.#unexplainedMemberOf(object, shape);
        if (former !== undefined) {
          return new Contradiction(
            `has '${former}' and lacks '${name}', so that may have been renamed`,
            `if it was not, give '${name}' a /** @ifAbsent undefined */`,
          );
        }
      }
    }
    return verdict;
  }

  protected isStranger(object: Record<string, unknown>, shape: StructShape): boolean {
    return shape.others === null && this.#unexplainedMemberOf(object, shape) !== undefined;
  }

  #unexplainedMemberOf(object: Record<string, unknown>, shape: StructShape): string | undefined {
    return undeclaredMembersOf(object, shape).find((name) => !this.notes.has(undeclared(name)));
  }

  protected ofUnnamedNumber(number: number): Verdict {
    return this.notes.has(unnamed(number))
      ? "fits"
      : new Contradiction("is none of the declared constants");
  }

  protected ofRivals(): Verdict {
    return new Contradiction("lacks members, and so could be more than one variant");
  }
}

/** Assigning to "__proto__" would change the prototype instead. */
export function setMember(object: object, name: string, value: unknown): void {
  const descriptor = { value, enumerable: true, writable: true, configurable: true };
  Object.defineProperty(object, name, descriptor);
}

function absentMembersOf(object: Record<string, unknown>, { members }: StructShape): string[] {
  return Object.keys(members).filter(
    (name) => !Object.hasOwn(object, name) || object[name] === undefined,
  );
}

function undeclaredMembersOf(object: Record<string, unknown>, { members }: StructShape): string[] {
  return Object.keys(object).filter(
    (name) => !Object.hasOwn(members, name) && object[name] !== undefined,
  );
}

function isScalar(value: unknown, name: Scalar): boolean {
  switch (name) {
    case "null":
      return value === null;
    case "Date":
      return value instanceof Date;
    case "bytes":
      return value instanceof Uint8Array;
    default:
      return typeof value === name;
  }
}

/** One with advice is about a value that is right in all but the members that it has. */
function nearnessOf({ advice, path }: Contradiction): number {
  return advice ? Number.MAX_SAFE_INTEGER : path.length;
}

function worseOf(one: Verdict, other: Verdict): Verdict {
  return one instanceof Contradiction || other === "fits" ? one : other;
}

function demand(fits: boolean, value: unknown): Verdict {
  return fits ? "fits" : new Contradiction(`is ${describeValue(value)}`);
}
