import { promisifyRequest, type UseStore } from "idb-keyval";

/** Ends once the change is on the disk. Unless it is told so, a browser says "done" sooner, and a loss of power undoes it. */
export const durably = (database: UseStore, change: (store: IDBObjectStore) => void) =>
  database("readonly", ({ name, transaction: { db } }) => {
    const transaction = db.transaction(name, "readwrite", { durability: "strict" });
    change(transaction.objectStore(name));
    return promisifyRequest(transaction);
  });
