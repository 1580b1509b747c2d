//! Chooses the CSV columns that hold a row's ids.
//!
//! A wrong choice makes rows overwrite each other with no error. So a flag decides, or else a column's name. The
//! position decides only if the header gives no reason for doubt.

use anyhow::{Result, ensure};

use super::columns::is_same_name;

/// Returns the column of each id. `ids` has each id's name, such as `id1`, and the column that its flag gave.
/// `other_parts` are the columns of the time and the data.
pub fn choose<const N: usize>(
    names: &[String],
    ids: [(&str, Option<usize>); N],
    other_parts: &[Option<usize>],
) -> Result<[usize; N]> {
    let flags = ids.map(|(id, _)| format!("--{id}")).join(" and ");
    let mut chosen = [0; N];
    let mut by_position = Vec::new();
    for (position, (id, flagged)) in ids.into_iter().enumerate() {
        let named = Vec::from_iter((0..names.len()).filter(|&index| is_same_name(&names[index], id)));
        ensure!(flagged.is_some() || named.len() < 2, "two columns are called '{id}'; give {flags}");
        chosen[position] = flagged.or(named.first().copied()).unwrap_or_else(|| {
            by_position.push(position);
            position
        });
    }
    let is_other_part = |index| other_parts.contains(&Some(index));
    let unused = || (0..names.len()).filter(|&index| !chosen.contains(&index) && !is_other_part(index));
    for guess in by_position {
        // A join table often has a key of its own, before the two that it joins.
        let is_own_key = N > 1
            && (is_named_like_a_key(&names[guess]) || numbers_rows(&names[guess]))
            && unused().next().is_some();
        let has_rival = unused().any(|index| is_rival(&names[index], &names[guess]));
        ensure!(
            !(is_own_key || has_rival || is_other_part(guess)),
            "the ids could be in several of the columns {}; give {flags}",
            names.join(", ")
        );
    }
    Ok(chosen)
}

/// Whether a table's own key goes by this name.
fn is_named_like_a_key(name: &str) -> bool {
    ["id", "_id", "pk", "rowid"].iter().any(|key| is_same_name(name, key))
}

/// Whether a data frame, a spreadsheet or a query gives this name to its row numbers. Digits and signs do not count, so that covers
/// `Unnamed: 0`, `level_0`, `...1`, `#` and no name at all. A file without a header has only numbers for names.
fn numbers_rows(name: &str) -> bool {
    let letters = String::from_iter(name.chars().filter(|letter| letter.is_alphabetic()));
    let names = [
        "",
        "unnamed",
        "index",
        "idx",
        "level",
        "indexlevel",
        "rownum",
        "rownumber",
        "rownames",
        "rownr",
        "no",
        "nr",
    ];
    name.parse::<u64>().is_err() && names.iter().any(|known| is_same_name(&letters, known))
}

fn is_rival(name: &str, guess: &str) -> bool {
    // `postid` cannot be told from `paid`, unless the guess shows that the header joins its words so.
    let is_joined = |name: &str| name.to_ascii_lowercase().ends_with("id") && !is_named_like_an_id(name);
    is_named_like_an_id(name) || is_named_like_a_key(name) || (is_joined(name) && is_joined(guess))
}

/// Whether the name's last word is `id`, as in `post_id`, `Post ID` and `postId`.
fn is_named_like_an_id(name: &str) -> bool {
    let last_word = name.rsplit(|letter: char| !letter.is_alphabetic()).find(|word| !word.is_empty());
    last_word.is_some_and(|word| {
        let stem = word.strip_suffix("Id").or(word.strip_suffix("ID"));
        word.eq_ignore_ascii_case("id") || stem.is_some_and(|stem| stem.ends_with(char::is_lowercase))
    })
}

#[cfg(test)]
mod tests {
    use super::choose;

    fn names(header: &str) -> Vec<String> {
        header.split(',').map(str::to_owned).collect()
    }

    #[test]
    fn an_object_goes_by_the_flag_then_the_name_then_an_undoubted_position() {
        for (header, flag, expected) in [
            ("author_id,id,text", None, Some([1])),
            ("Author,ID", None, Some([1])),
            ("author_id,id,text", Some(0), Some([0])),
            ("user_id,name,paid,VALID", None, Some([0])),
            ("1,2,3", None, Some([0])),
            ("author_id,post_id,text", None, None),
            ("age,userId", None, None),
            ("year,Post ID", None, None),
            ("id,ID", None, None),
            ("pk,text", None, Some([0])),
            ("author,pk,text", None, None),
            ("authorid,postid,text", None, None),
        ] {
            assert_eq!(choose(&names(header), [("id", flag)], &[]).ok(), expected, "{header}");
        }
    }

    #[test]
    fn a_link_never_starts_from_a_join_tables_own_key() {
        for (header, time, expected) in [
            ("user_id,post_id,created_at", None, Some([0, 1])),
            ("id,id2,id1", None, Some([2, 1])),
            ("id,friend_id", None, Some([0, 1])),
            ("id,friend,time", Some(2), Some([0, 1])),
            ("id,account_id,target_account_id", None, None),
            ("id,follower,followed", None, None),
            ("_id,follower,followed", None, None),
            ("pk,follower,followed", None, None),
            (",follower,followed", None, None),
            ("Unnamed: 0,source,target", None, None),
            ("index,source,target", None, None),
            ("...1,source,target", None, None),
            ("source,target,index", None, Some([0, 1])),
            ("row,column,weight", None, Some([0, 1])),
            ("1,2,3", None, Some([0, 1])),
            ("follower,followed,", None, Some([0, 1])),
            ("like_id,user_id,post_id", None, None),
            ("time,follower,followed", Some(0), None),
        ] {
            let chosen = choose(&names(header), [("id1", None), ("id2", None)], &[time]);
            assert_eq!(chosen.ok(), expected, "{header}");
        }
    }
}
