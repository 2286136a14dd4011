import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { FailoverPolicy, LEAST_PATIENCE_MILLIS } from "../src/policy.ts";
import { SendWindow } from "../src/send-window.ts";
import { type Place, WaitingRoom } from "../src/waiting-room.ts";

const FAULT_MILLIS = 1_000;
const TREASURY = 0n;
const { floor, max } = Math;

/** On the model of a network that docs/window.txt describes. */
function play(scenario: string): string {
  const words = scenario.split(" ");
  const faults = String(words[0]).split(",");
  const [, , rate = 0, , transfers = 0, , stallEnd = 0] = words.map(Number);
  const nodes = faults.map((fault) => ({ fault, sent: 0, freeHalfMillis: 0 }));
  const longest = { member: 0, treasury: 0 };
  const tasks: (() => void)[][] = [];
  let now = 0;
  const at = (time: number, task: () => void) => {
    const due = tasks[max(time, now)] ?? [];
    tasks[max(time, now)] = due;
    due.push(task);
  };
  const policy = new FailoverPolicy(nodes.length, nodes.length, LEAST_PATIENCE_MILLIS, 1);
  const window = new SendWindow(policy, "action", (due, time) => at(time, () => due.tick(now)));

  function submit(account: bigint): void {
    const [begun, sending] = [now, window.begin(account, poll)];
    let isOver = false;
    const later = (time: number, task: () => void) => at(time, () => isOver || task());
    function poll(): void {
      for (const node of sending.poll(now)) send(node);
      if (sending.dueAt() !== Infinity) later(sending.dueAt(), poll);
    }
    function send(index: number): void {
      const node = nodes[index] as (typeof nodes)[number];
      node.sent++;
      const fault = now < FAULT_MILLIS ? "good" : node.fault;
      node.freeHalfMillis = max(node.freeHalfMillis, 2 * now) + 1;
      const taken = floor(node.freeHalfMillis / 2) + 10;
      if (fault === "full") {
        later(taken, () => {
          sending.failed(index, 1_000, now);
          poll();
        });
      } else if (fault !== "hung") later(taken, () => sending.acknowledged(index, now));
      if (fault !== "good" && fault !== "slow") return;
      const receipt = taken + (fault === "slow" ? 700 : 400);
      later(receipt < FAULT_MILLIS ? receipt : max(receipt, stallEnd - 20 * index), () => {
        isOver = true;
        sending.answered(index, now);
        const whose = account === TREASURY ? "treasury" : "member";
        longest[whose] = max(longest[whose], now - begun);
      });
    }
    poll();
  }

  for (let index = 0; index < 5 * rate; index++) at(floor((1_000 * index) / rate), () => submit(BigInt(index + 1)));
  for (let index = 0; index < transfers; index++) at(FAULT_MILLIS, () => submit(TREASURY));
  for (; now < tasks.length; now++) for (const task of tasks[now] ?? []) task();
  return `[${nodes.map(({ sent }) => sent).join(", ")}], ${longest.member}, ${longest.treasury}`;
}

test("the window does as the Java library's does", () => {
  for (const line of readFileSync(new URL("../../docs/window.txt", import.meta.url), "utf8").split("\n")) {
    const [scenario = "", outcome] = line.split(" -> ");
    if (outcome) assert.equal(play(scenario), outcome, line);
  }
});

test("a busy member is not one among hundreds of treasuries whose transfers came one by one", () => {
  const room = new WaitingRoom<string>(true);
  const underWay: Place<string>[] = [];
  function admit(): void {
    for (let place = room.next(); place; place = room.next()) {
      room.sent(place);
      underWay.push(place);
    }
  }
  for (let transfer = 0; transfer < 100; transfer++) {
    for (let treasury = 1n; treasury <= 300n; treasury++) room.enter(treasury, "treasury");
    admit();
  }
  const latest = underWay.slice(-100);
  for (let payment = 0; payment < 20; payment++) room.enter(0n, "member");
  admit();

  for (const receipted of latest) {
    room.leave(receipted);
    admit();
  }

  assert.equal(underWay.filter(({ request }) => request === "member").length, 20);
});
