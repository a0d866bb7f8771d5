import type { Change } from "./world.js";

/**
 * So many of one object's moves may await their answers. At 60 a second that is over the 250 ms
 * that an answer may take, so in normal operation none is held back.
 */
const MAX_UNANSWERED = 16;

interface Moving {
  unanswered: number;
  held?: { move: Change; resolve(version: Promise<number> | undefined): void };
}

/** Moves of which only the newest matters, so that a slow cluster is sent fewer of them. */
export class Moves {
  #objects = new Map<number, Moving>();
  #submit: (move: Change) => Promise<number>;

  constructor(submit: (move: Change) => Promise<number>) {
    this.#submit = submit;
  }

  /** Submits a move, or holds it back in place of the one that is held now. */
  push(move: Change): Promise<number | undefined> {
    const moving = this.#objects.get(move.id) ?? { unanswered: 0 };
    this.#objects.set(move.id, moving);
    return new Promise((resolve) => {
      const rotation = move.rotation ?? moving.held?.move.rotation;
      moving.held?.resolve(undefined);
      moving.held = { move: { ...move, rotation }, resolve };
      if (moving.unanswered < MAX_UNANSWERED) this.release(move.id);
    });
  }

  /** Submits the move that is held back, if any. That must precede any other change to `id`. */
  release(id: number): void {
    const moving = this.#objects.get(id);
    if (moving?.held) {
      const { move, resolve } = moving.held;
      moving.held = undefined;
      moving.unanswered++;
      const makeRoom = () => {
        moving.unanswered--;
        this.release(id);
      };
      resolve(this.#submit(move).finally(makeRoom));
    }
    if (moving?.unanswered === 0) this.#objects.delete(id);
  }
}
