// What the decorators have said as they ran. The build reads them from the source, which it lacks for
// a compiled package, and does not reach through a mixin that declares its type.

export interface Marks {
  isReadOnly?: boolean;
  isInternal?: boolean;
  typeName?: string;
  keepsInstance?: { resumesSockets: boolean };
  publicPaths?: readonly string[];
  publicCreates?: boolean;
}

/** The member under which the marks of the class itself are kept. */
export const WHOLE_CLASS = "constructor";

/** Standard decorators learn of their class only through its metadata, which needs this symbol. */
const METADATA = ((Symbol as { metadata?: symbol }).metadata ??= Symbol.for("Symbol.metadata"));

/** By a class's metadata or prototype, and then by name, since a decorator may replace a method. */
const marked = new WeakMap<object, Map<unknown, Marks>>();

/** @param decorated the arguments of a standard decorator, or of an experimental one */
export function mark([target, context]: unknown[], marks: Marks): void {
  if (typeof context === "object") {
    const standard = context as DecoratorContext;
    if (standard.kind === "class") {
      remember(standard.metadata!, WHOLE_CLASS, marks);
    } else if (!standard.static) {
      remember(standard.metadata!, standard.name, marks);
    }
  } else if (context === undefined) {
    remember((target as { prototype: object }).prototype, WHOLE_CLASS, marks);
  } else {
    remember(target as object, context, marks);
  }
}

function remember(holder: object, member: unknown, marks: Marks): void {
  const members = marked.get(holder) ?? new Map<unknown, Marks>();
  marked.set(holder, members.set(member, { ...members.get(member), ...marks }));
}

/** Those that this prototype's own class has given to the member. */
export function marksOf(prototype: object, member: string): Marks {
  const metadata: unknown = Object.getOwnPropertyDescriptor(prototype.constructor, METADATA)?.value;
  return (marked.get(prototype) ?? marked.get(metadata as object))?.get(member) ?? {};
}
