# N1668: 17 tags were too many origins

A model that reviewed the code found it. `publish` with 17 `--tag` flags was refused with "a farm has at most 16 origins".

`checkValues` applied that limit to every flag that it checks, and `--tag` had since become a list. The limit now covers only `--origins`, `--peers` and `--to`, at no cost.

The test is `test/system/publish/takes-seventeen-tags.sh`.
