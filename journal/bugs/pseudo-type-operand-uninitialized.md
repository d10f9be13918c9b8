# An operand of a pseudo-type read an uninitialized binding

- **Found by** independent testing of the guards under UBSan (a model).
- **Symptom.** `null::anyenum = 'a'` dereferenced an empty optional. The release build happened to answer 42804.
- **Cause.** Such an operand matches its parameter exactly, but binds no type.
- **Fix.** The binding is then empty, which gives 42804.
- **Test.** `test_script_matches_postgresql[pseudo_type_operand]`. Only a sanitizer shows the difference.
