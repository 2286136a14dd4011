// Clocks that are wrong by days or years, on fewer than a third. No block's time may run ahead of the true one.
const DAY_MILLIS = 86_400_000;
const SLACK_MILLIS = 1_000;

export const ofOne = {
  async 'a far clock'(machine, { random }) {
    await machine.restartWith([`clock-offset-millis = ${random.pick([1, 20, -20]) * DAY_MILLIS}`]);
    return () => machine.restartWith([]);
  },
};

export const checks = { "P6 no block's time is in the future": (history) => history.all('header').filter(({ time, at }) => time > at + SLACK_MILLIS) };
