/** A script of its own, which `deferred.ts` runs. */
import { namesOfSheet, registerOfSheet, rentsOfSheet, rowsOfSheet, sharesOfSheet } from "../src/sheet.ts";

export const sheetReader = { registerOfSheet, rentsOfSheet, namesOfSheet, rowsOfSheet, sharesOfSheet };
Object.assign(globalThis, { sheetReader });
