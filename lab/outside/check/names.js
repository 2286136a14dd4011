// Names and months: docs/PROTOCOL.md, "Names", and docs/MEMBERS.md, "Rent".
const HOUR = 3_600_000;

/** The recorder writes names in plain Latin letters only. */
export const folded = (name) => name.toLowerCase().split(/\s+/).reduce((all, word) => all + (/\d$/.test(all) && /^\d/.test(word) ? ' ' : '') + word);

export const monthOf = (time) => 12 * (new Date(time).getUTCFullYear() - 1970) + new Date(time).getUTCMonth();

/** In the far west, and in the far east. */
export const openMonths = (time) => [monthOf(time - 12 * HOUR), monthOf(time + 14 * HOUR)];
