/** A script of its own, which `deferred.ts` runs. */
import { registerOfSheet, rentsOfSheet, rowsOfSheet } from "../src/sheet.ts";

export const sheetReader = { registerOfSheet, rentsOfSheet, rowsOfSheet };
Object.assign(globalThis, { sheetReader });
