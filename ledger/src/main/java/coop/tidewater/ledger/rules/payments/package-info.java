/** The rules of money: transfers, debts, pay runs and credit. */
package coop.tidewater.ledger.rules.payments;
