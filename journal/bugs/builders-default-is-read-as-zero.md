# A builder's default was read as zero

The tester of added members and stored types found this. A builder gained `int limit = 100`, and `build()` called `new T(name, limit)`. Stored values got 0, which was saved. 0.3.0 did so too. A builder's default was used only if the constructor was handed the builder itself.

## What failed

The first fix gave a new parameter the initializer of the builder's field of that name. That was a guess about `build()`, whose code is not read. Its tester showed that any nested builder counted (`added-member-takes-another-builders-default`). The default was also missed if it was inherited or stood beside a constructor without parameters, and was read unconverted if `build()` converted it (`builders-default-is-still-misread`).

## Fix

That guess is gone. The constructors alone give the value. If they give null, zero or false, and a builder of the class starts its field of that name with anything else, the value is refused. Such a zero is not unset either. The value is also refused if [an argument would be made up](builders-default-is-lost-in-a-tidying-constructor.md).

The cost is a migration where `build()` merely passes the default on, or turns it into zero. A constructor that takes the builder needs none.

## The last fix

A default was still not seen if `builder()`, a setter or `build()` made it. With [declared defaults](../declared-defaults.md), a class that has a builder gives no member a default by itself.

`AddedFieldsTest` has the tests. The scripts are in `checks/defects/members`.
