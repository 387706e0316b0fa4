# Added members were made from the wrong inputs

The tester of the fixes to values found these. A member that a stored value lacked was taken from an instance that a constructor made anew, and the next write saved it.

| How it showed | Cause |
|---|---|
| Every user who might post became an admin. 0.3.0 read this rightly | A new parameter was given a stored member as a stand-in, and the member that kept it was never checked |
| A stored quantity of 5 got a total of 100 instead of 500 | A shorter constructor was ranked as fitting best |
| `limit = 100` was read as 0 | So was a copy constructor |
| A Kotlin parameter gained `val`, and a guest was read as `admin` | It was taken for new, though a stored member contradicted its default |
| `url = "/d/" + id` had a freshly drawn id | Only parameters were followed, and not stored fields |
| A class with a builder was refused once it gained a field | Its constructor got a null builder, and threw |

## Fix

No constructor is ranked any more, and none is passed over because it throws. `AddedMembers` asks every constructor that has a say, member by member, and all must agree. Classes with a constructor without parameters had the same faults, and now go the same way. A constructor answers in one of two ways:

- An initializer that uses neither a parameter nor the object is an `Expression`. It is evaluated alone, and no constructor runs.
- Otherwise the constructor runs. `Reconstruction` trusts the member only if each argument behind it is known, and each stored member behind it has come out as stored.

## Not chosen

- To demand that the remade object reproduce *every* stored member would need no reading of code. But it would refuse any class with a counter or a creation time, which 0.3.0 read rightly.
- To evaluate only expressions would refuse `val isBig = size > 3` in a Kotlin data class, which 0.3.0 also read rightly. So the reading of code stays, and the mechanism is not smaller than before.

## Cost

Some values that 0.3.0 read with null or zero now need a migration, even where that was right: if constructors disagree, or the member is worked out from an argument that is not stored.
A class with a constructor without parameters has its class file read once, when it is first stored with an empty member.

A parameter that was always there, and only now is kept in a member, cannot be told from a new one if its default or zero reproduces all that is stored. It gets that default.

## Tests

`AddedFieldsTest`, the plots in `KotlinAndLombokTest`, and the scripts in `checks/defects/members`.

The reading of constructors has since been replaced by [declared defaults](../declared-defaults.md).
