/**
 * An .xlsx file's cells, what their formats show, and what their formulas give, by way of Apache POI. Start at {@link Workbook}.
 * Nothing here knows what a sheet is for.
 *
 * <p>A workbook is read as it is shown, or refused with the cell and the cause: a hidden row or column, a merged cell, or an amount whose
 * format shows another number or unit, or whose conditional format could. A reference may be a number with a format such as
 * {@code "INV-"0000}, or a date as {@code yyyy-mm-dd}. Other formats differ between countries, so enter such a reference as text.
 *
 * <p>The command evaluates each formula in a column that it reads, and refuses one whose result differs from the file's. It also refuses
 * one that depends on the date, on chance, on another file, on a name with a relative reference or on a function that it lacks, or that
 * takes seconds.
 */
package coop.tidewater.cli.sheet.workbook;
