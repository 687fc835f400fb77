#ifndef TWINLEAF_EXPRESSION_FUNCTIONS_NUMBER_LOCALES_H_
#define TWINLEAF_EXPRESSION_FUNCTIONS_NUMBER_LOCALES_H_

#include <cstddef>
#include <string_view>

namespace twinleaf::expression {

// How FORMAT() writes a number in some of MySQL's locales. Many of them differ from ICU's.
struct NumberStyle {
  char decimal_point = '.';
  std::string_view group_separator;
  size_t higher_group_size = 3;  // The lowest group always has three digits.
  std::string_view locales;      // In lower case, each between spaces.
};

// The first is the default. For bg_BG, MySQL writes a zero byte instead of the space.
inline constexpr NumberStyle kNumberStyles[] = {
    {'.', ",", 3,
     " ar_ae ar_bh ar_dz ar_eg ar_in ar_iq ar_jo ar_kw ar_lb ar_ly ar_ma ar_om ar_qa ar_sd ar_sy "
     "ar_tn ar_ye en_au en_ca en_gb en_nz en_ph en_us en_za en_zw es_do es_gt es_hn es_mx es_ni "
     "es_pa es_pe es_pr es_sv es_us gu_in he_il hi_in ja_jp ko_kr ms_my th_th ur_pk zh_cn zh_hk "
     "zh_tw "},
    {'.', "", 3, " ar_sa sr_rs "},
    {',', ".", 3,
     " be_by da_dk de_be de_de de_lu es_ar es_bo es_cl es_co es_ec es_es es_py es_uy es_ve fo_fo "
     "hu_hu id_id is_is lt_lt mn_mn nb_no no_no ro_ro ru_ua sq_al tr_tr uk_ua vi_vn "},
    {',', "", 3,
     " ca_es de_at el_gr eu_es fr_be fr_ca fr_ch fr_fr fr_lu gl_es hr_hr it_it nl_be nl_nl pl_pl "
     "pt_br pt_pt sl_si "},
    {',', " ", 3, " bg_bg cs_cz es_cr et_ee fi_fi lv_lv mk_mk ru_ru sk_sk sv_fi sv_se "},
    {'.', "'", 3, " de_ch "},
    {'.', ",", 2, " en_in ta_in te_in "},
    {',', "'", 3, " it_ch rm_ch "},
};

}  // namespace twinleaf::expression

#endif  // TWINLEAF_EXPRESSION_FUNCTIONS_NUMBER_LOCALES_H_
