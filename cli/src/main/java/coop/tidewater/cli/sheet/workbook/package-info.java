/**
 * An .xlsx file's cells, what their formats show, and what their formulas give, by way of Apache POI. Start at {@link Workbook}.
 * Nothing here knows what a sheet is for.
 */
package coop.tidewater.cli.sheet.workbook;
