/** Payments on a date, payments that happen together, and credits that are held. */
package coop.tidewater.protocol.schedule;
