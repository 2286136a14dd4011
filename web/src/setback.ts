import { PROBLEMS, type ProblemName } from "./frames.ts";
import { Unproved } from "./unproved.ts";
import { Malformed } from "./wire.ts";

export type Reason = ProblemName | "unreachable" | "silent" | "forged";

/** Why one try at one node came to nothing. It never settles what became of an action. */
export class Setback extends Error {
  constructor(
    readonly node: string,
    readonly reason: Reason,
    detail: string,
  ) {
    super(`${node}: ${reason}: ${detail}`);
  }

  static of(node: string, error: unknown): Setback {
    if (error instanceof Setback) return error;
    if (error instanceof Unproved)
      return new Setback(node, error.check === "network" ? "wrong-network" : "forged", error.message);
    if (error instanceof Malformed || error instanceof SyntaxError) return new Setback(node, "forged", error.message);
    return new Setback(node, (error as Error).name === "TimeoutError" ? "silent" : "unreachable", String(error));
  }

  static ofResponse(node: string, status: number, body: string): Setback {
    const named = PROBLEMS.find((name) => body.includes(`"urn:commons:problem:${name}"`));
    return new Setback(node, named ?? "unreachable", `HTTP ${status}`);
  }
}

/** No node gave an answer that holds, in the time allowed. An action may still be applied: send it again. */
export class NoAnswer extends Error {
  constructor(readonly last: Setback) {
    super(`no node gave an answer that holds; the last was ${last.message}`);
  }
}

/**
 * It is proved that the action can take no position from now on. If it expired, it was never applied. If its number is
 * already used, that was by this action or by another one, and no node would say which.
 */
export class ActionClosed extends Error {
  constructor(readonly how: "expired" | "already-used") {
    super(how === "expired" ? "the action expired without being applied" : "the action's number is already used");
  }
}
