# T5, R6. `--variable` picked the wrong base's field, or refused a C++ object

**Found by** the testers of the engine (T5) and of the kit (R6).

**How it showed.** With `struct Deal : Buyer, Seller`, `deal.id` gave `Seller::id` with no word of the other. A virtual base's field "did not exist". An object whose constructor was in another file had no fields.

**Cause.** Members were flattened, and the last of a name was taken. A base whose offset is an expression was dropped. Clang describes a class only in its constructor's unit, and the lookup stopped at the declaration.

**Fix.** A member knows its bases. One hides another only if it lies on the way to it, several are an error that offers `Buyer::id`, and that form is accepted. A declared class is looked up in all units, by name and scope.
Two statics of one name in one function are offered as `FILE:LINE:NAME`.

**Virtual bases.** Such a field was refused at first. It is now placed after the replay, from the object's table of virtual functions (`a_field_of_a_virtual_base_is_found_in_the_running_program`). In its whole object it is still shown as `...`.

**Tests.** `an_inherited_field_is_the_one_that_cpp_means_or_is_refused_with_the_reason`, `a_class_is_found_in_the_unit_of_its_constructor`.

**F3.** The tester of this fix found more shapes. Bases of one name in two namespaces, a static member that hides a field, and a class's own name as a qualifier gave a wrong field. A field that hides a virtual base's, and `main.cc::total`, had become errors.
All are mended. A `using` declaration in a class is heeded if GCC built the guest.

**Clang,** which the kit uses, writes nothing of such a declaration. Its object files with and without one are equal byte for byte, also under `-fstandalone-debug`, `-fno-eliminate-unused-debug-types`, `-glldb` and `-g3 -gdwarf-5 -gpubnames` (19.1.7).
So an inherited field that hides another is now refused, with both names offered (`a_using_declaration_chooses_the_field`). **Cost:** so is one of a class that has no declaration.

The same now holds if the hidden field is a virtual base's, and only one way leads to that base (`a_using_declaration_brings_back_the_field_of_a_virtual_base`).
While that test was expected to fail, it asked clang's half for the base's field itself, which the program cannot tell. It now demands the refusal, and that each offered name finds its field.

**Open** in a diamond. `Chain` and `Outlet` of `classes.cpp` differ only in the declaration, so they get one answer. To refuse both would bring back F3's error for every diamond that hides a field.
`a_using_declaration_brings_back_the_field_at_the_top_of_a_diamond` expects clang's half to fail.
