import type { OutboxStore } from "../src/index.ts";
import { Shelf } from "./shelf.ts";

/** The library's outbox, in this browser's storage. */
export const outboxStoreOn = (shelf: Shelf): OutboxStore => ({
  actions: () => shelf.values(),
  // The page does not wait long for the recovery when it starts.
  add: (id, action, check) => shelf.keepChecked(id, action, () => Shelf.recover().then(check)),
  remove: (id) => shelf.discard(id),
  note: (name) => shelf.filed(name),
  updateNote: (name, update) => shelf.file(name, update),
});
