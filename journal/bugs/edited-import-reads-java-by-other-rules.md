# An edited import read Java values by other rules than storage

A tester found it, before the release of values as JSON.

## How it showed

An edit of one member dropped others: one with `READ_ONLY`, one that `@JsonIgnoreProperties` names, and all with `@JsonIgnore` if Jackson could not read one of them. A `Date` under `unknown` became text, and so did a `Buffer` in `string | Buffer`. A combination of an enum's flags was refused. The first fix had also let a call's result fill a member with `@JsonIgnore`.

## Cause

An export shows a value's stored fields, and the import had Jackson read them, with its annotations, setters and formats. And nothing in a line said what a part had been where the type does not.

## Fix

An export gives a tagged Java value the note `fields`. An import stores such JSON under a tag of its own, and `ShownJson` turns it into a tagged value for the ordinary reader. Trying both readers in turn would have been a guess, since JSON of early releases may fit both and mean different things.

In both languages the notes name each kind of part that JSON does not show, with its member, such as `Date at created`. The import refuses the line where the type does not settle it. Whole paths were the other option, but an edit moves the elements of a list.

Results and effects are read with their annotations again.

## What is left

A line without `fields` is still read by Jackson. That is so if the notes were removed, or if 0.4.0 wrote the export. It drops ignored members if it cannot read one of them. A `null` in a member of type `Optional` becomes an empty one.

## Cost

Nearly every Java value in an export has notes. An edited value is converted at each read until it is written again.

## Test

`EditedJavaValueTest`, `ImportedFieldTest`, and `checks/defects/second-fixes/edited-import-*.js`.
