# shellcheck shell=bash
# Bash completion for evac. Commands and options are read from its --help.

# Prints the first word of each entry in the sections of a help text whose title matches $1.
_evac_list_entries() {
  awk -v title="$1" '
    /^[^ ]/ { is_selected = $0 ~ title; next }
    is_selected && /^  [^ ]/ { sub(/^-.,/, "", $1); print $1 }'
}

_evac_complete() {
  local current=${COMP_WORDS[COMP_CWORD]} word candidates help_text
  local command=("${COMP_WORDS[0]}") cluster_option=() previous=
  help_text=$("${command[@]}" --help 2>/dev/null)
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $previous == --cluster ]]; then
      cluster_option=(--cluster "$word")
    elif _evac_list_entries '^Commands:' <<<"$help_text" | grep -qxF -- "$word"; then
      command+=("$word")
      help_text=$("${command[@]}" --help 2>/dev/null)
    fi
    previous=$word
  done

  if [[ $current == -* ]]; then
    candidates=$(_evac_list_entries '[Oo]ptions:' <<<"$help_text")
  elif [[ $previous != --* ]]; then
    candidates=$(_evac_list_entries '^Commands:' <<<"$help_text")
    case "${command[*]:1} $(_evac_list_entries '^Positionals:' <<<"$help_text" | head -n 1)" in
      *' ID') word=disk ;;
      'volume create NAME') word= ;;
      'volume '*' NAME') word=volume ;;
      *) word= ;;
    esac
    if [[ -n $word ]]; then
      candidates=$(timeout 2 "${command[0]}" "$word" list "${cluster_option[@]}" 2>/dev/null |
        awk 'NR > 1 { print $1 }')
    fi
  fi
  mapfile -t COMPREPLY < <(awk -v prefix="$current" 'NF && substr($0, 1, length(prefix)) == prefix' \
    <<<"$candidates")
}

complete -o default -F _evac_complete evac
