import {
  DurableObject,
  type Integer,
  readOnly,
  Rejected,
} from "tenure-objects";

interface Post {
  text: string;
  author: string | null;
}

/** A room whose subscribers hear every message, and which remembers the last 10,000. */
export class Chat extends DurableObject<Post> {
  #messages = this.log<{ seq: number } & Post>("messages", 10_000);

  post({ text, author }: { text: string; author?: string }) {
    if (text === "") {
      throw new Rejected("the text is empty");
    }
    const post = { text, author: author ?? null };
    const seq = this.emit(post);
    this.#messages.append({ seq, ...post });
    return { seq };
  }

  /** The last messages, oldest first. */
  @readOnly
  history({ limit = 50 }: { limit?: Integer }) {
    if (limit < 0) {
      throw new Rejected("the limit is negative");
    }
    return this.#messages.last(limit);
  }
}
